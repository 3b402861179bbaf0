# An encoder that makes no keyframe can have no picture after an unmute

Open.

**Found by.** The fix for [a resting source after an unmute](bug-resting-source-after-an-unmute.md), and a tester of it.

**Seen.** A WHIP encoder that ignores requests for a keyframe is listed after an unmute, with `source_stalled`, and no new picture comes until its next keyframe. That happens:

- if it drew while it was muted;
- if its line loses a packet that it sent between the mute and its first sender report after the unmute.

**Cause.** Its next frames need the ones before. What it drew while muted must reach nobody, and a relay that does not decode cannot make a picture without it. So the first case has no fix at the relay.
In the second, the home cannot tell a packet of the muted time from a later one by its number, so it asks for neither. Asking, and judging the answer by its timestamp, has not been tried.

**Tests.** `TestAnEncoderThatDrewWhileMutedHasAPictureAfterTheUnmute` and `TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired`, expected to fail.

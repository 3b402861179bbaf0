# An encoder that makes no keyframe can have no picture after an unmute

Open.

**Found by.** The fix for [a resting source after an unmute](bug-resting-source-after-an-unmute.md), and two testers of it and of the attempts below.

**Seen.** A WHIP encoder that ignores requests for a keyframe is listed after an unmute, with `source_stalled`, and no new picture comes until its next keyframe.

| When | Test, expected to fail |
|---|---|
| It drew while it was muted. | `TestAnEncoderThatDrewWhileMutedHasAPictureAfterTheUnmute` |
| Its line loses a packet that it sent between the mute and its first sender report after the unmute. | `TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired` |
| Its line loses a packet just before the mute. | `TestASlideThatWasLostJustBeforeAMuteIsAskedForAndShown` |

**Cause.** Its next frames need the ones before. What it drew while muted must reach nobody, and a relay that does not decode cannot make a picture without it. So the first case has no fix at the relay.
In the others, the home cannot tell a packet of the muted time from another by its number, so it asks for none.

**What failed.** Asking for all, and judging each answer by its timestamp. That mended both losses for an encoder with a true clock. But a tester then had viewers shown a slide that was drawn while muted:

- when a late repair made the unmute's date too early;
- when timestamps went up in steps of a second.

Both were mended by more rules about the sender's clock. A sweep of 37 clocks still let a muted slide through in 164 of 11,988 cases, all with timestamps that ran ahead of their own reports.
A muted picture that is shown is worse than one that stands with a notice, so the whole attempt was undone.

**Left to try.** Repairing only what numbers prove to be older than the mute: the gaps below the highest packet then, and the rest of that frame. That would mend the third case, unless a whole slide is lost.

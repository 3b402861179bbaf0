# An encoder that makes no keyframe can have no picture after an unmute

One of its two cases is mended. The other has no fix at a relay.

**Found by.** The fix for [a resting source after an unmute](bug-resting-source-after-an-unmute.md), and a tester of it.

**Seen.** A WHIP encoder that ignores requests for a keyframe is listed after an unmute, with `source_stalled`, and no new picture comes until its next keyframe.

## Its line lost a packet around the unmute: mended

**Cause.** Until the first sender report, the home could not tell a packet of the muted time from a later one by its number, so it asked for neither.

**Fix.** It asks for both, and drops an answer that is dated before the unmute. That date is the latest of those given by the last frame before the mute, the reports since the unmute, and the first packet since.

**Cost.** A muted picture that was lost may cross the sender's line again, to be dropped. An encoder whose timestamps stand still at rest has its repairs dropped too, until a report shows that nothing is missing.

**Tests.** `TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired`, `TestWhatAMutedEncodersLineLostIsNeverForwarded`, `TestAMutedSlideIsKnownByItsSendersLaterClock`.

## It drew while it was muted: open

Its next frames are differences from what it drew then. A decoder needs that picture exactly, so whatever brings a viewer's decoder there shows the viewer the muted picture, which a mute forbids.
Only a relay that decoded the source, and encoded it anew until its next keyframe, could avoid that, and relays do not decode. Hanging up would bring a keyframe only from an encoder that dials again, and end the others for good.

**Test.** `TestAnEncoderThatDrewWhileMutedHasAPictureAfterTheUnmute`, expected to fail.

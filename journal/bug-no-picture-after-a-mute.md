# An encoder that makes no keyframe can have no picture after an unmute

**What still happens.** An encoder that ignores keyframe requests can lack a picture after a mute or a time off air, until its next keyframe.

Open, but for a slide that is partly lost just before the mute.

**Found by.** The fix for [a resting source after an unmute](bug-resting-source-after-an-unmute.md), and two testers of it and of the attempts below.

**Seen.** A WHIP encoder that ignores requests for a keyframe is listed after an unmute, with `source_stalled`, and no new picture comes until its next keyframe.

| When | Test, expected to fail |
|---|---|
| It drew while it was muted. | `TestAnEncoderThatDrewWhileMutedHasAPictureAfterTheUnmute` |
| Its line loses a packet that it sent between the mute and its first sender report after the unmute. | `TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired` |
| Its line loses a whole slide just before the mute. | `TestASlideThatWasWhollyLostJustBeforeAMuteIsShownAfterIt` |

**Cause.** Its next frames need the ones before. What it drew while muted must reach nobody, and a relay that does not decode cannot make a picture without it. So the first case has no fix at the relay.
In the others, the home cannot tell a packet of the muted time from another by its number, so it asks for none.

**What failed.** Asking for all, and judging each answer by its timestamp. That mended both losses for an encoder with a true clock. But a tester then had viewers shown a slide that was drawn while muted:

- when a late repair made the unmute's date too early;
- when timestamps went up in steps of a second.

Both were mended by more rules about the sender's clock. A sweep of 37 clocks still let a muted slide through in 164 of 11,988 cases, all with timestamps that ran ahead of their own reports.
A muted picture that is shown is worse than one that stands with a notice, so the whole attempt was undone.

Numbers do no better there. A slide that is wholly lost before the mute leaves the same gap as one that is lost in it, and a report's count may include padding.
A slide whose end comes after the unmute may have been drawn before it.

## A slide that was partly lost just before the mute: mended

**Cause.** A gap at the mute cost the kept picture, and no repair was taken after the unmute. So did a mute that fell between two packets of a slide, with no loss at all.

**Fix.** The home asks again for what numbers prove to be older than the mute (`internal/edge/publish/muteboundary.go`): the gaps below the highest packet then, and the rest of that frame.
It asks for that rest one packet at a time, and stops at the marker. A timestamp can only refuse an answer.

**What failed.** A tester of the fix used an encoder with no RTX. A packet that had come in the mute was dropped, and its resend was a replay to SRTP.
A replay is now let in if it is one of those that are awaited. `TestTheEndOfAFrameThatCameInAMuteIsTakenWhenItIsSentAgain` shows it.

**Tests.** `TestASlideThatWasLostJustBeforeAMuteIsAskedForAndShown` and `TestASlideThatWasPartlyLostJustBeforeAMuteIsShownAfterIt` fail without it.
`TestNoMutedSlideIsForwardedWhateverIsLost` and `TestAMutedPacketDoesNotPassForTheOneThatIsAskedFor` guard it.
The tester's 900 random meetings on real relays, which had shown the leaks above, showed none.

**Cost.** A frame's lost end takes a round trip for each packet: 8.8 s for a slide of 200 packets, at 40 ms. After such a repair no report is trusted to show that nothing was sent in the mute, so the second case above lasts until the next slide.

## A second mute during that repair: mended

**Found by.** A tester in [the ninth check](ninth-check.md#testers): 6 of 59 meetings had a standing picture, with a notice.

**Cause.** The home knew of one cut frame. If a new slide came while that frame's rest was being fetched, the next mute gave the rest up, and no later frame could be decoded.

**Fix.** It keeps a list of cut frames, each with its timestamp, its next number and the first number that came after its mute. The proof for each packet is the same as before.

**Test.** `TestMutesDuringARepairLoseNoSlide` has 2,000 random runs of two to four mutes. 915 lost their picture before, and none does now. `TestNoMutedSlideIsForwardedWhateverIsLost` still guards it.

## A muted slide could hide from the count: mended

**Found by.** Reading, for the fix above.

**Cause.** After an unmute, a report that counts no more packets than have come lets repairs begin again. A slide that had been given up, and came after all just before the mute, made up for a muted one of as many packets. That one was then fetched and shown.

**Fix.** The count that would show an empty mute is worked out at the mute. There is none if packets were ever given up, and any have come since the last report.

**Test.** `TestASlideThatCameAfterItWasGivenUpHidesNoMutedOneFromTheCount`.

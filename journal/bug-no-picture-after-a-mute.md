# An encoder that makes no keyframe can have no picture after an unmute

Two of its cases are mended, and three are open.

**Found by.** The fix for [a resting source after an unmute](bug-resting-source-after-an-unmute.md), and a tester of it.

**Seen.** A WHIP encoder that ignores requests for a keyframe is listed after an unmute, with `source_stalled`, and no new picture comes until its next keyframe.

## Its line lost a packet around the unmute: mended

**Cause.** Until the first sender report, the home could not tell a packet of the muted time from a later one by its number, so it asked for neither.

**Fix.** It asks for both, and drops an answer that is dated before the unmute. That date is the latest of those given by the last frame before the mute, the reports since the unmute, and the first packet since.

**Cost.** A muted picture that was lost may cross the sender's line again, to be dropped. An encoder whose timestamps stand still at rest has its repairs dropped too, until a report shows that nothing is missing.

**Tests.** `TestALossBeforeTheFirstReportAfterAnUnmuteIsRepaired`, `TestWhatAMutedEncodersLineLostIsNeverForwarded`, `TestAMutedSlideIsKnownByItsSendersLaterClock`.

## Its line lost a slide just before the mute: mended

**Found by.** A tester of the fix above.

**Seen.** An encoder lost a slide, or its last packet, 0.1 s before a mute. After the unmute it answered up to 76 NACKs, and viewers got neither that slide nor a later one.

**Cause.** Every answer that was dated before the unmute was dropped, also one from before the mute. A gap that was still awaited at the mute cost the kept picture too, and so did the end of a frame that came just after it.

**Fix.** The home goes on waiting for those gaps, and lets through what is surely from before the mute (`internal/edge/mute.go`):

- by its number, anything up to the end of the frame that was coming;
- by its date, a frame that was lost whole. The date must lie after the last report that counted nothing new, and before the mute by every later sign of the sender's clock. Those must agree, and its timestamps must have run at rest.

The mute's date alone would not do. Timestamps that stand still at rest date a muted slide before it, and a first version let one through whose date fell in that span by chance. A repaired packet must also not count as the first since the unmute, since muted ones may follow it.

The new tests also showed that the fix above let a muted slide through if timestamps went up in fixed steps of 0.3 s or more, and so dated it after the unmute.
Now nothing beyond the highest packet is asked for until a report has shown the clock. No date is believed of a sender that has dated a frame 0.3 s before a report that did not count it, or an answer 0.3 s ahead.

A tester of this fix found two more ways. A slide that was repaired late made the unmute's date too early, so the clock is now read from the frame that came soonest.
And steps of 1 s passed for a running clock, so a date now proves a slide older than the mute only if every frame has kept within 0.3 s of that clock, across a rest.

**Cost.** A slide that was lost whole waits for a sender report, and a lost end for a report or the next slide. A sender whose dates are not believed has no repair between an unmute and a report that shows nothing missing.

**Tests.** `TestASlideThatWasLostJustBeforeAMuteIsShownAfterIt`, `TestASlideThatWasLostBetweenTwoMutesIsShownAfterThem`, `TestPartOfASlideFromBeforeAMuteIsRepairedWhateverItsClock`, `TestRepairingASlideFromBeforeAMuteLetsNoMutedOneThrough`, `TestAMutedSlideThatIsDatedBeforeTheMuteByChanceIsNotForwarded`, `TestALateRepairDoesNotBackdateAnUnmute`, `TestADateProvesNothingOfTimestampsThatNeverSpannedARest`.

## Nothing proves that a slide, lost whole, came before the mute: open

It is taken for a muted one. That happens when the encoder sends no reports or its dates are not believed or it has not yet rested between two slides, when a report is delayed by 0.3 s or by the time from the slide to the mute,
or when the home had asked for the slide in vain at three reports and given it up before the mute.

**Test.** `TestASlideWhoseDateProvesNothingIsShownAfterAMute`, expected to fail.

## A muted slide that is lost, and dated after the unmute, is forwarded: open

It takes an encoder whose timestamps run seconds ahead of its own reports, which RFC 3550 forbids. Its answer looks like a slide that was lost after the unmute.
A sweep of 37 clocks, with steps up to 3 s, forwarded such a slide in 466 of 11,988 cases before the fix above, and in 164 after its first version. All of those have such reports and steps of 1.8 s or more.
In 55 of them it did not before, mostly since a gap at the mute no longer costs the kept picture.
Doubting every sender whose frames are ahead of its reports would also end the repairs of those whose reports are late, or repeat their last frame's date.

**Test.** `TestAMutedSlideThatIsDatedAfterTheUnmuteIsNotForwarded`, expected to fail.

## It drew while it was muted: open

Its next frames are differences from what it drew then. A decoder needs that picture exactly, so whatever brings a viewer's decoder there shows the viewer the muted picture, which a mute forbids.
Only a relay that decoded the source, and encoded it anew until its next keyframe, could avoid that, and relays do not decode. Hanging up would bring a keyframe only from an encoder that dials again, and end the others for good.

**Test.** `TestAnEncoderThatDrewWhileMutedHasAPictureAfterTheUnmute`, expected to fail.

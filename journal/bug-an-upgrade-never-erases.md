# Incomplete and upgraded recordings kept all that was muted beyond a cut

**Found by** the author of [the erasure](bug-a-muted-voice-stays-in-stored-pieces.md). It was not played, but whoever could read a disk or the bucket got it.

**Causes.** Only a `ready` recording was erased, and only for a mute from after its start. And a copy was looked at only if it had a flag, which an earlier release never set.

**Fix.** A copy, and the bucket's record, now say when they have been erased, so one that says nothing is looked at. The hourly sweep does that for what only the bucket has.
A mute from before the start erases if it is too young to have lapsed. In an `incomplete` recording a mute erases to the end if the ledger has no later ruling on it, and else [up to the first gap that could hide one](bug-an-incomplete-recording-keeps-a-muted-voice.md).

**Cost.** The first sweep after a relay's start reads each recording's list of pieces from the bucket.

**Tests.** `TestAMutedVoiceLeavesAnIncompleteRecording`, `TestAMutedVoiceLeavesTheCopiesOfAnEarlierRelease`, "erases after an upgrade" in `TestABucketIsTrustedOnlyOnProof`, `TestOnlyAMuteThatCannotHaveLapsedErases` and `TestNothingIsErasedThatAMissingPieceMayHaveUnmuted`.

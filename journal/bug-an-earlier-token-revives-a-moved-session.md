# A session that had moved and left resumed with its earlier token

**Found by.** The review of the release at cb3363e.

**Cause.** After a move the former record stayed live, with the older view, for a client that had missed its new token.

**Fix.** The former record ends at once, with a tombstone that names the copy, and a resume follows that. So no former record is held any more.
A resume that stands back for a rival now learns if most of the cell has that rival's tombstone. It was refused as `no_quorum` before.

A sibling: a session whose cell had left the cluster file got `no_quorum` for good. Once its client is connected and has restated it, it is copied to this relay's cell.
Another: a resume that was refused and confirmed later never counted as confirmed, so no reload moved it.

**Tests.** `TestASessionThatMovedAndLeftStaysEnded`, `TestAnEarlierTokenFindsWhatWasSavedAfterAMove`, `TestASessionIsSavedAgainOnceItsDeadRegionHasLeftTheFile`, `TestASessionWhoseResumeWasRefusedStillFollowsAReload`.

**Cost.** An older relay takes such a tombstone for an end, so a client that missed its new token and resumes there joins afresh.

# After a removal and a restart, sessions got `no_quorum` for good

**Found by.** The outside check of the promises. It came with [the fix for cuts during a move](bug-a-cut-during-a-move-leaves-a-token-good.md).

**Showed.** One relay of a cell of three left the file, and a second restarted. Its sessions that were held in other regions saved nothing more, and ended two minutes later.

**Cause.** The move waited for a majority to save the former record's tombstone. The restarted relay can never count in that cell again, since it would have to merge with the one that has left.

**Fix.** The move waits only until no majority is left that lacks the tombstone. A member that still cannot count 2.3 s after its start is part of none.

**Tests.** `TestAMoveDoesNotWaitForMembersThatCannotCount`. `TestSessionsThroughReloadsInCuts` now restarts relays too.

**Cost.** Such a member says so in its answers to writes too.

**Open.** A session that is away meanwhile, or resumes during the restart, gets `no_quorum` until its client has restated both its view and its publications. `TestASessionThatIsAwayThroughARemovalAndARestartResumes` shows it.
Its last write may have been on the removed relay and the restarted one alone, and that one's disk may have been rolled back. So no copy is known to be the newest.

**What failed.** Letting the restarted relay count once it had merged with all that stay in the file. That mended every session in the outside check.
But after a rollback it served an older view, which is worse than a refusal, so it was undone. `TestARemovalAndARollbackServeNoOlderView` guards against that.

**Why no full fix is possible.** If the restart follows the removal before the two that stay have merged, they hold just what they would if the last write, or a leave, had been on the removed relay and a disk that was then rolled back.
Any answer could be an older view, and no wait brings the removed relay back.

A holder could tell the cell its last version when its client goes. That does not help: a later resume may have been saved on those same two relays, and its client may come back with the earlier token.

**Left to try.** For a later restart, the two could merge as soon as the third leaves the file, and each then vouch for the other alone. This was worked through, and not built, since it needs three more rules to be safe:

- A relay with the old file could still count the removed one with either of them. So their answers must disown it, which earlier releases would not heed. Refusing such a relay instead would give `no_quorum` at every removal.
- A move relies on a restarted member never counting again. With vouching, a tombstone on one of the two could be rolled back, and the earlier token would give the older view. So a move must wait for both, and stalls while either is down, which it now does not.
- So does a resume that goes on alone, and leaves no tombstone.

It would trade one refusal for another, and a mistake in it gives a wrong answer.

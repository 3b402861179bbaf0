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

**Left to try.** The two that stay could merge as soon as the third leaves the file. Each would then have every write, and could vouch for the other alone. That needs a new message, and does not help if the restart comes first.

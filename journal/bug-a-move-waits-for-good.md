# After a removal and a restart, sessions got `no_quorum` for good

**Found by.** The outside check of the promises. It came with [the fix for cuts during a move](bug-a-cut-during-a-move-leaves-a-token-good.md).

**Showed.** One relay of a cell of three left the file, and a second restarted. Its sessions that were held in other regions saved nothing more, and ended two minutes later.

**Cause.** The move waited for a majority to save the former record's tombstone. The restarted relay can never count in that cell again, since it would have to merge with the one that has left.

**Fix.** A restarted relay counts once it has merged with all of the cell that are still in the file, if they are a majority with it.
The move waits only until no majority is left that lacks the tombstone. A member that has lost its disk, and still cannot count 2.3 s after its start, is part of none.

**What failed.** The first fix only stopped the move from waiting for the restarted relay. A session that was away, or resumed with its token alone, still got `no_quorum` for good: 20 of 60 in the outside check.

**Tests.** `TestAMoveDoesNotWaitForMembersThatCannotCount`, `TestASessionThatIsAwayThroughARemovalAndARestartResumes`. `TestSessionsThroughReloadsInCuts` now restarts relays too.

**Cost.** A member that cannot count says so in its answers to writes too.

**Open.** A removed relay is now a lost disk, and beside one of those [a rollback is not repaired](../docs/safety.md#what-no-relay-can-know).
If the restarted relay was rolled back in place, and the third had missed a session's last write, a resume gives the view before it, where it gave `no_quorum`. `TestARemovalAndARollbackServeNoOlderView` shows it.
The two see just what they see after a sound restart, so refusing the one refuses the other, which is far more common.

If the second relay comes back with an empty disk, a session that was away gets `no_quorum` until its client has restated its view and publications. `TestASessionThatIsAwayThroughARemovalAndALostDiskIsAnswered` shows it.

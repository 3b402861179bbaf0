# After a removal and a restart, sessions got `no_quorum` for good

**What still happens.** If one of a session's three relays is removed without leaving while another restarts, the client must restate the session.

**Found by.** The outside check of the promises. It came with [the fix for cuts during a move](bug-a-cut-during-a-move-leaves-a-token-good.md).

**Showed.** One relay of a cell of three left the file, and a second restarted. Its sessions that were held in other regions saved nothing more, and ended two minutes later.

**Cause.** The move waited for a majority to save the former record's tombstone. The restarted relay can never count in that cell again, since it would have to merge with the one that has left.

**Fix.** The move waits only until no majority is left that lacks the tombstone. A member that still cannot count 2.3 s after its start is part of none.

**Tests.** `TestAMoveDoesNotWaitForMembersThatCannotCount`. `TestSessionsThroughReloadsInCuts` now restarts relays too.

**Cost.** Such a member says so in its answers to writes too.

## Sessions that were away

**Showed.** A session that was away meanwhile, or resumed during the restart, got `no_quorum` until its client had restated both its view and its publications.

**Cause.** Its last write may have been on the removed relay and the restarted one alone, and that one's disk may have been rolled back. So no copy was known to be the newest.

**Fix.** When the third leaves the file, each of the other two pledges its records to its partner. It sends them over, and from then on gives an answer that counts only once the partner has that too.
So the partner's copy makes it whole after a restart, with any disk. The rule is the members' alone, so it holds for a relay with the old file that still counts the removed one.

- A pledge is made only to a partner that has just said that it takes them. So a relay that is down, or of an earlier release, silences nobody.
- A member that may yet be made whole does not say that it is unsure, which a move would rely on.
- Nothing is restored of a record that a holder of an earlier release has asked for. That holder may have left no tombstone.

**What failed.** Letting the restarted relay count once it had merged with all that stay in the file. After a rollback it served an older view, so it was undone. `TestARemovalAndARollbackServeNoOlderView` guards against that.
The first form of pledges showed the way to a copy before the partner had it. A resume followed it, and a rollback then brought the former record back. The seeded test found that, and [older faults](bug-a-session-that-goes-on-alone-forks.md).
Pledges were at first [never withdrawn](bug-a-pledge-outlives-the-removal.md).

**Tests.** `TestASessionThatIsAwayResumesAfterARemovalAndLaterRestarts`, `quorum/pledge_test.go`, and the seeded `TestSessionsThroughARemovalAmongRestartsAndRollbacks`.

**Cost.** Two new kinds of message and two fields, which earlier releases skip. A change in such a cell takes one more round trip, until the session has moved.
If one of the two dies between the pledge and the move, which is about a second, its sessions get `no_quorum` until it is back or out of the file. They used to move.
So do sessions that are held outside the cell, while one of the two is down and the other has restarted.

**A relay that still runs** now [hands its last copies on](joining-and-leaving.md#sessions-that-are-away), and the other two may then restart at any time. `TestASessionThatIsAwayOutlastsALeaveBesideRestarts` shows that.

**Open.** After the removal of one that has not done so, the refusals remain if the restart comes before the exchange, which takes a few round trips from the reload, or if both relays restart together. `TestASessionThatIsAwayThroughARemovalAndARestartResumes` shows it.

**Why no full fix is possible.** The two then hold just what they would if the last write, or a leave, had been on the removed relay and a disk that was then rolled back.
Any answer could be an older view, and no wait brings the removed relay back. To apply a removal only once both have pledged would wait for good here, since a relay that cannot count cannot pledge.

**What was tried.** A trial saved each pledge on both disks, and restored a member only if both said so. A session then outlasted the restart of both, and the seeded tests passed, with 1,500 seeds where they take a count.
But the marked test still failed, since its restart comes before any pledge. So it would add a kind of note to the log, and a sync to each pledge, to spare only some of these refusals. It was left out.

# A keeper whose disk was rolled back admitted somebody whose removal it had confirmed

**Found by.** The outside check of the promises.

**Showed.** One keeper of three missed a removal. A second restarted from a snapshot of before it, and reached only the first.

**Cause.** A relay with its own log counted that as one of the two books that it needed.

**Fix.** While any relay that it hears is running, it needs as many books as an empty one does.

**What failed.** When two of three started together, the first to catch up counted as running, and the second then waited for the third. For 5 s the first now does not tell the second that it has caught up.

**Tests.** `TestAKeeperThatIsRolledBackAdmitsNobodyOnTheWordOfAStaleOne`, `TestTwoKeepersOfThreeThatStartTogetherBothCatchUp`.

**Cost.** In a cluster of three with one down, a second that restarts admits nobody and is not ready, until the first is back or has left the file. The third serves meanwhile, and [can make rulings](bug-a-restart-stops-all-rulings.md).
So it is with two of five down. Where another region is in reach, it waits 0.7 s.
The third cannot vouch for it, even after a drain: it cannot tell that the other two were down, and not ruling behind a cut.

**Open.** If the stale keeper restarts too, the two start from their disks. `TestAKeeperThatIsRolledBackAdmitsNobodyWhenItStartsWithAStaleOne` shows it.
They see just what two sound relays see after a power cut with the third still down, and waiting for it would shut everybody out.

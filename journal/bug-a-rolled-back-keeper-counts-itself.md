# A keeper whose disk was rolled back admitted somebody whose removal it had confirmed

**Found by.** The outside check of the promises.

**Showed.** One keeper of three missed a removal. A second restarted from a snapshot of before it, and reached only the first. So it was if both restarted.

**Cause.** A relay with its own log counted that as one of the two books that it needed.

**Fix.** It needs as many other books as an empty one does, or to have heard all its fellow keepers.

**What failed.** At first that held only while a relay that it heard was running. Two that start together see just what two sound relays see after a power cut, so only waiting is safe.
That first fix also had to hide from the second of the two that the first had caught up, which is now gone.

**Tests.** `TestAKeeperThatIsRolledBackAdmitsNobodyOnTheWordOfAStaleOne`, `TestAKeeperThatIsRolledBackAdmitsNobodyWhenItStartsWithAStaleOne`, `TestFourKeepersOfFiveThatStartTogetherAllCatchUp`, `TestTwoKeepersOfThreeCatchUpOnceTheThirdHasLeftTheFile`.

**Cost.** In a cluster of three with one down, a relay that restarts admits nobody and is not ready, until that one is back or has left the file. A third that runs serves meanwhile, and [can make rulings](bug-a-restart-stops-all-rulings.md).
After a power cut nobody serves until then. So it is with one of two down, or two of five. Three regions of one relay each are such a cluster too. Where enough other keepers are in reach, it waits 0.7 s.
The third cannot vouch for it, even after a drain: it cannot tell that the other two were down, and not ruling behind a cut.

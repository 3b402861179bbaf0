# A relay that a drain will cut off says so late

**Found by.** The simulator's sweep, plain seed 502098: a stage was back 3.08 s after a drain.

**Cause.** A transit region's only relay drained, and a client moved to a neighbour that the exit would cut off. That neighbour knew within 80 ms.
But it had a live trunk, so it waited 680 ms more for other trunks to be taken. The client's second move came late, and played for too short a time in between.

**Fix.** A trunk to a region whose last relay is draining does not count as one that works.

**Test.** `TestARelayThatADrainWillCutOffWaitsForNoTrunk`.

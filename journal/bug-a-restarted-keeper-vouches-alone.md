# A stale keeper that restarted refilled an empty disk alone

**Found by.** A review of the fix for [starting relays](bug-a-starting-relay-admits-the-removed.md).

**Showed.** Two keepers of five missed a removal. One restarted, and caught up from the other. A third came back emptied, took its word, and admitted the removed person for 4.5 s, until the rest were in reach.

**Cause.** Any relay that was seen to catch up vouched alone. But one with its own disk catches up on less evidence than an empty one needs.

**Fix.** Only a relay that had no whole book either vouches alone.

**Test.** `TestAnEmptyDiskIsNotRefilledOnTheWordOfAStaleKeeperThatRestarts`. **Cost.** Such a relay admits nobody until it has heard enough keepers.

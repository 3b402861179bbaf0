# A relay sent its clients away while it was regaining the cluster

**Found by.** The simulator's sweep, seed 56 of the splits.

**How it showed.** A partition cut through five regions. One part took its trunk, called itself stranded 60 ms later, and took that back after another 80 ms. Its clients had by then moved to the other side, away from their sender.

**Cause.** A relay gave its own trunks the time to be taken, but not those of the regions behind them, which may be longer.

**Fix.** A relay that has just regained a region waits 250 ms for more. It still decides within a second of being cut off.

**Tests.** `TestARelayThatIsRegainingRegionsKeepsItsClientsAWhile`, and that seed. Of the splits' seeds 1 to 2,000, six failed before and four after.

**Cost.** A lesser part that regains some regions sends its clients away up to 250 ms later.

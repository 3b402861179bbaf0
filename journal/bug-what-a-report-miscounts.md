# A report can lack the last of some visits

**Open.** A review of the manual's caveats counted these as bugs. The report says when records break off, and marks those people.

| Shows | Cause | Test |
|---|---|---|
| A crash takes the last 5 s from somebody who never resumes, or 30 s in a small meeting. It can halve their trouble, and their line in the log is lost. | Relays write at intervals. | `TestACrashLosesOnlyTheLastSweepOfOnePersonsStay` |
| A region that loses all its disks just after a very large meeting loses records. | They [cross trunks slowly](control-on-a-trunk.md), to leave those to media after a failure. | `TestABurstOutlastsTheDisksOfItsRegion` |

**Fixed in part.** The first was 30 s in any meeting. A relay with ten or more of a meeting's connections now writes at every sweep, for 30 kB an hour (`TestACrashLosesOnlyTheLastSweepOfACrowdsStay`).
Doing so in every meeting would fill the store with small meetings about five times as fast, and whole reports would then be lost.

**Also fixed.** A tester of fixes saw that after `report --delete`, somebody who had changed relay was called incomplete for the connection that was deleted (`TestAVisitLacksNothingForAConnectionThatWasErased`).

**With no test.** `trunkline caption` and `ingest` count as people, since nothing in their token or join says otherwise. A sender's outage counts only if they return, since it looks like a leave.

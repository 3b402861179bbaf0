# A report can lack the last seconds of some visits

**Open.** A crash takes up to 5 s from somebody who never resumes. It can halve their trouble. [Another relay writes their line in the log](visits-of-a-dead-relay.md). The report says when records break off, and marks those people.
No relay can write the instant of its own death, so a shorter interval would only narrow this. `TestACrashTakesNothingFromAStay` shows it.

A review of the manual's caveats found that and these, which are fixed:

| Showed | Fix | Cost | Test |
|---|---|---|---|
| A crash took 30 s in a small meeting. | Relays write at every sweep while the store is under a quarter full. After that only crowds get this, or small meetings would fill it and whole reports be lost. | About 30 kB an hour for each relay of a meeting | `TestACrashLosesOnlyTheLastSweepOfOnePersonsStay` |
| It took the whole of a visit that was up to 5 s old. | Arrivals and departures are written every second. | Up to four more small records in 5 s | `TestWhoComesOrGoesIsWrittenWithinASecond` |
| A region that lost its disks within minutes of a very large meeting lost records. | They no longer [cross trunks at 200 kbps](control-on-a-trunk.md). They still wait behind media. | The peak of control bytes that the pace had taken off | `TestABurstOutlastsTheDisksOfItsRegion` |
| `caption` and `ingest` counted as people. | Their joins say `program`. They keep a row, and the audience cannot say it, so nobody can hide by it. | Their visits have that role. | `TestAProgramHasARowButIsNoPerson` |

A tester of fixes also saw that after `report --delete`, somebody who had changed relay was called incomplete for the connection that was deleted (`TestAVisitLacksNothingForAConnectionThatWasErased`).

A sender's outage counts only if they return, since it looks like a leave.

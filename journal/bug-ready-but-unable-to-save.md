# `/readyz` was 200 on a relay that could save no join

**Found by.** The review of the release at cb3363e.

**Cause.** A store was ready for good once it had heard a majority, even before it was refilled. Only a write that returned could be reported as failing.

**Fix.** A store is ready once what it has merged is on its disk, with no record in doubt. From then on it pings its cell, and each packet says whether its sender's disk works.
A write that takes over 2.3 s is logged as a failure, for rulings too.

**Tests.** `TestARelayThatCanSaveNoJoinIsNotReady`, `quorum/reach_test.go`, `TestAHungDiskIsReportedAndSoIsItsRecovery`.

**Cost.** With a member down, a start takes up to a second longer. An emptied relay of three is not ready while a second one is down and it has sessions in doubt.

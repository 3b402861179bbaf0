# A removed relay that comes back to emptied disks brings an older view

**Found by.** The seeded tests of removals, over 4,000 seeds each. Release babbbbc has it too.

**Showed.** One relay missed a write and left the file. Most of its cell then lost their disks. It came back with its own log while the session was still alive there, and a resume got the older view.
In a cell of five it also showed with no return, through a relay that still had the old file.

**Cause.** A relay with no log doubts every record until it has heard the cells of its present file. Those lack the removed relay, so the doubt ends without it.
From then on it takes a record that it lacks for one that it never had, and trusts the copy that comes later.

**Open.** No fix was built. A relay would have to keep in its log whom it has not heard since that log began, and doubt their records. The same must not void sessions when a cluster grows.
To avoid it, delete the session log of a removed relay before it comes back.

**Tests.** `TestARelayThatComesBackToTwoEmptiedDisksServesNoOlderView` shows it. So do seed 3745 of `TestSimulationOfRemovals`, and seeds 715 and 2215 of `TestSimulationOfRemovalsThatAreTakenBack`.

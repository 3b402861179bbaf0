# A leaver that is back with an empty disk counts as a lost disk

**Open.** One relay of a cell of three [leaves](joining-and-leaving.md), and a second loses its disk in a power cut. The first rejoins under its name with an empty disk, and all restart.
A session whose client was away then gets `no_quorum` until the client restates it. No older view is served.

**Cause.** Two members are now unsure of the record, so they void it, also in the third's log. That log and the leaver's [last copy](bug-too-few-last-copies-after-a-restart.md) would have been enough.

**How often.** With such rejoins and one lost disk, `churn_test.go` loses a session on 8 of 400 seeds, once in a cell of five. With a disk that is rolled back, it does on 2.

**What to build.** A member that has left before could wait for its own last copy before it voids a record. Until then, give a relay with an empty disk a new name.

**Shown by** `TestASessionOutlastsALostDiskAndALeaverThatIsBackEmpty`.

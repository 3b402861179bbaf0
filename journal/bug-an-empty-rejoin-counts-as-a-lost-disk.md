# A leaver that is back with an empty disk counts as a lost disk

**Found by.** [A reading of changes to tests](thirteenth-reading.md): `churn_test.go` had stopped mixing empty rejoins with a bad disk.

**Showed.** One relay of a cell of three [left](joining-and-leaving.md), and a second lost its disk in a power cut. The first rejoined under its name with an empty disk, and all restarted.
A session whose client was away then got `no_quorum` until the client restated it. So it went on 8 of 400 seeds with a lost disk, and on 2 with one that was rolled back.

| Cause | Fix | Test |
|---|---|---|
| Two members were unsure of the record, so they voided it, also in the third's log. That log and the leaver's [last copy](bug-too-few-last-copies-after-a-restart.md) would have been enough. | A void record takes no more writes, just as a leaver takes none. So a member that was sure keeps what it had as a last copy, and resumes weigh it by the rule that they had. | `TestASessionOutlastsALostDiskAndALeaverThatIsBackEmpty` |
| The rejoined relay stayed unsure of an old record, since too few of that cell were left to vouch. That kept its whole log marked as not refilled, so at each restart it counted as a lost disk for newer sessions too. | Such a doubt no longer holds the mark. The log's list of sources lacks the member that has gone, which keeps just its cells in doubt. | `TestALeaverThatIsBackEmptyIsNoLostDiskForLaterSessions` |

We had guessed at one cause. Seed 148 showed the second.

**Not built.** A former leaver could wait for its own last copy before it voids. But a record that is really lost would then stay in doubt, and its holder would never be told to save it again.

**Result.** `TestNoSessionIsLostToEmptyRejoinsBesideOneBadDisk` mixes the faults again. With `-churn 1500`, no test of that file loses a session or finds an older view.

**Cost.** A voided value stays on disk until its record would have been forgotten. The log's format is the same, and earlier releases keep such a copy without using it.

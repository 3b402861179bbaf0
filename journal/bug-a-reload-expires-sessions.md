# Sessions expired at once when a region began to borrow from an older one

**Found by.** The review of the release at cb3363e.

**Cause.** Regions count their age apart. When a cell joined them, the younger leapt, and its records aged by the leap.

**Fix.** A leap is either missed time or a skip, and records go along on a skip. It is a skip at the first packet of a new fellow, when the fellow says that it has skipped,
or as far as this relay's age has stood still. Only the records of a cell that cannot have run unseen go along.

**What failed.** Moving the records on every leap would let an old disk revive a session whose tombstone is forgotten.
The seeded test found two more causes: answers made before a skip left with the age after it, and a former fellow dragged a cell that had stood still.

**Tests.** `quorum/age_test.go`, and `TestSessionsThroughLongOutagesAndReloads`.

**Cost.** One more field in the header, which older relays skip. They still age on a leap.
A relay that starts ignores an older fellow of none of its records until it has met their cells, for at most two minutes.

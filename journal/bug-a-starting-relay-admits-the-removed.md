# Relays admitted removed people on the word of the first to answer

**Found by.** The review of the release at cb3363e.

A new or restarted region admitted them for up to a second, with the rest in reach. One keeper that had missed a ruling outweighed four, and refilled an empty disk.

**Cause.** Catching up and fetching both ended at the first sufficient answers, which are the nearest.

**Fix.** Evidence is now sure or only likely. A region's own disks, or a majority of empty ones, are sure once two keepers of every other region have answered. Else the others get 0.7 s.
An empty or restored disk needs books that include one of every majority, or its whole cell, however long that takes. A fetch waits for as many keepers, and takes fewer only after 0.7 s.

**What failed.** Relays that had waited together for a first start were stuck when one of them finished first. A relay that has caught up meanwhile now vouches alone.

**Tests.** `ledger/start_test.go`, `ledger/replica_test.go`.

**Cost.** With a region down, joins wait up to 0.7 s after a restart of another. So do a meeting's first joins on a relay, if most of its keepers are down.
In a cluster of three with one down, an emptied relay admits nobody.

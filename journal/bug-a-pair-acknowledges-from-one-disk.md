# A cluster of two acknowledged a session that was on one disk

**Found by.** The review of the release at cb3363e.

**Cause.** A member remembered only the rank of what the other had. That missed rank zero, and a changed publication under one rank.

**Fix.** It remembers the value. Also, a recall was refused if a leave was queued behind it. It now goes by its own place in the queue.

**Tests.** `quorum/pair_test.go`.

**Cost.** A second copy of each value in memory, in a cluster of two.

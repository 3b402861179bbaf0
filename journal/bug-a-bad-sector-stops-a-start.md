# One bad sector in a log keeps a relay from starting

**Found by** a review of the design. The manual says that a damaged log is refilled.

**Cause.** A failed checksum counted as damage, and a failed read as a reason to exit.

**Fix.** An I/O error in reading counts as damage too. The file keeps a second name, since the error may pass, and a cluster of one has no other copy.

**Cost.** No erasure reaches that file, so the operator must delete it.

**Shown by** `TestALogWithABadSectorCountsAsDamagedAndIsKept`.

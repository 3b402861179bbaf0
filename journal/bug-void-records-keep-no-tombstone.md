# After empty rejoins, an earlier token could find an older view

**Found by.** `churn_test.go`, once it tried every token that a client has had: 2 of 800 seeds. It was not shown on real relays.

**Showed.** Relays of a cell left, and rejoined with empty disks. A session went on from their last copies, and saved a new view under a new key. With no cut, its token from before the move later found the old view.

**Cause.** A move need not retire last copies if enough members have its tombstone. The rejoined ones answered it, but their records were void, and a void record keeps no tombstone.

**Fix.** A holder that goes on from last copies, or from a void record, always retires them.

**Cost.** Such a move waits for a sync on every relay in reach, as most of them did.

**Tests.** `TestAMoveFromVoidRecordsRetiresTheirLastCopies` has the two seeds, since the shorter history that we tried did not show it. `TestNoEarlierTokenFindsAnOlderViewAfterChurn` passes with `-churn 2000`.

# One bad sector in a log keeps a relay from starting

**Found by** a review of the design. The manual says that a damaged log is refilled, but a failed read makes the relay exit.

**Tried, and undone.** We took an I/O error for damage, and kept the file under a second name. A tester of that fix gave a cluster of one an error that passed. It started with no rulings, and admitted a removed person.
Relays on shared storage could all do the same at once.

A failed read proves no damage, and a relay that stays down costs no more than a dead one. So it still exits, and now says what to do.

**Shown by** `TestALogThatCannotBeReadIsRefusedAndLeftAlone`.

# A rollback by two releases made an incomplete recording ready

**Found by** a tester of the operator's tools, who then upgraded again. The export lacked 6 s, and exited 0.

**Causes.** That release keeps no [account](the-account-of-a-recording.md), and its copies were taken at their word. It rewrote `recording.json`. And the first holder to be rolled back told the other that nothing was missing, which that one saved.

**Fix.** That release leaves `spare.json` alone, so a stopped copy's account is taken from there. A holder whose copy is incomplete does not believe one with no account, unless that has more.

**What failed.** With only the first half, the unit test passed and real relays still said `ready`.

**A limit of [the fault model](../docs/promises.md#the-fault-model),** in which a rollback goes by one release. That release calls it ready while it runs. A copy that it has made or finished itself is still taken at its word. That was not tried further.

**Tests.** `TestALossOutlivesAReleaseThatKeepsNoAccount` and `TestACopyWithNoAccountIsBelievedOnlyIfItHasMore`.

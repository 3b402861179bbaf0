# A slow trunk or disk keeps a relay from leaving

**Found by** [the outside check](twelfth-check.md) in `members-new`, once [rulings](bug-a-leave-waits-for-a-lull-in-rulings.md) no longer held its leaves. With 400 ms of lag, three relays still held `sessions` after 60 s.

**Cause.** A leaver waits until its listeners have saved which sessions have ended. It asked again every 500 ms, and took only the answer to its last question. It also waited for news that came later.

**Fix.** It waits only for what it knew when it drained, and any answer counts.

**Shown by** `TestADrainEndsOverASlowTrunkWhileSessionsKeepEnding`.

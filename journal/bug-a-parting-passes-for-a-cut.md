# A host that ended its meeting was refused, and a slow leave began a failover

**Found by.** The full test suite, once [endings waited 2 s](bug-unseen-token-outlives-an-ending.md) and [clients watched their media's path](bug-one-path-is-cut.md). Each fix had passed without the other.

**Cause.** A relay stops a client's media as soon as it is asked for a leave or an ending, and answers pings until the reply. The client took that for a cut of its media, and resumed elsewhere, where the meeting was over.

**Fix.** Neither client judges its media's path while it waits for such a reply. The limit on a reply, and silence on both paths, still apply.

**Tests.** `TestEndingVoidsOldTokensAndFreesTheName` and `TestASlowLeaveIsNoFailover`, unchanged, and "media that stops for an ending is no cut" in the browser library.

**Cost.** None.

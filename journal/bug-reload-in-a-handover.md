# A reload during a handover panics the gateway

**Found by.** The review of the release at cb3363e.

**How it showed.** A gateway reloaded a file that lacked a neighbour, about 410 ms after the far gateway had begun to drain.

**Cause.** Its link retired, and sent the last greeting again. That held a set of relays from before the reload, and one of its places was empty.

**Fix.** Masking that one set in `Reload` would leave every other stored set to be remembered there. Instead the roster's one way from a set to its relays skips those that have gone.

**Tests.** `TestAReloadDuringAHandoverDoesNotPanic`. `TestAnyReloadAtAnyMomentLeavesAClusterThatRecovers` looks for siblings, with random files, drains and crashes. It passed before the fix too.

**Cost.** None.

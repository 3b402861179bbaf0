# An upgrade onto new disks lost recordings

**Found by** a tester of the operator's tools. Each relay in turn got an empty disk and the new release. The new `status` exited 0 within 2 s each time, and after the third the recording was gone.

**Causes.** A holder of the last release reports no thin recording, and its silence was taken for "none". It can take 30 s to see that a copy has gone.
And a relay of that release, when it answers `status`, leaves out every risk that newer relays report. The first fix alone therefore changed nothing.

**Fix.** Such a holder asks after each copy that it knew of, every 30 s. A relay with a new disk fails the status for that long, and then watches over each recording that it was asked about until it has two copies.
`status` turns to the other relays if an older one has answered.
A tester of the fix ended that watch by a restart. The file `new-disk` now marks the directory until it is over: `TestADiskIsNewThroughRestartsUntilItsWatchIsOver`.

**Cost.** Beside older relays, the status fails for 33 s after a start with an empty disk. Readiness does not wait.

**Tests.** `TestARelayWithANewDiskWatchesOverWhatAnOlderHolderAsksAfter` and `TestStatusHasTheRisksThatAnOlderRelayLeavesOut`.

# A copy that a thin trunk had starved counted as whole

**Found by** a tester of the operator's tools. Behind a trunk of 1 Mbps, the far recorder had only the lowest layer. It was among the `holders`, and `status` exited 0. Replacing disks by the manual then destroyed the best layer.

**Cause.** Copies were counted by [their accounts](the-account-of-a-recording.md). A recorder covers each window that it attends, whatever the trunk sheds.

**Fix.** A stopped copy does not count while it has yet to take from a larger one, as readers already held. A live one does not count while it is smaller than what another had 9 s ago.

**Tried.** For live copies, each holder said what it was still fetching. That missed a holder whose very questions stood in the trunk's queue, in 1 run of 30. Sizes need no word from it.

A tester of the fix had speakers on both sides, so that the larger copies lacked much of the smaller. The status then also failed while fewer than two recorders kept up with their repairs.
That still missed 2 of 10 runs, and it failed all through a recording whose only speaker was beside two whole copies. It has been removed: each copy now [knows what it lacks](what-a-copy-seeks.md).

**Cost.** While one disk alone has a speaker's best layer, `status` fails, and says what to do. A minute of 2 Mbps took 224 s to copy.
Hosts are warned of one copy if the region has no second recorder.

**Tests.** `TestACopyThatAThinTrunkHasStarvedIsNotCounted`, `TestARecordingIsAtRiskWhileEachSideOfAThinTrunkHasItsOwnSpeaker` and `TestARecordingWithTwoWholeCopiesBeforeAThinTrunkIsNotAtRisk`.

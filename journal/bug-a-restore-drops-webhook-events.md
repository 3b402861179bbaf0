# Copying every data directory dropped the webhook events that waited

**Found by** a tester of the operator's tools, who moved a stopped cluster with `cp -a` while its receiver was down.

**Cause.** A copied log may be old, so its outbox was thrown away. The facts had been trimmed.

**Fix.** The outbox is kept, and only its relay's vote is doubted, as that of an empty disk is. When most are doubted, the election waits for every relay, and takes the newest outbox.

**Tests.** `TestEventsThatWaitOutliveACopyOfEveryDisk` and `TestARelayWithAnOldCopyOfItsDiskMakesNoMajority`.

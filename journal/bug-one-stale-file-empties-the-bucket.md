# One relay with an old `keep_days` emptied the bucket

**Found by** a tester of the operator's tools. `keep_days` was raised while the first relay was down. That came back with its old file, and a minute later had deleted the cluster's recordings.

**Cause.** The sweep, and each holder, went by their own setting alone.

**Fix.** A relay first asks all others in reach, which must be more than half, and goes by the longest. So do holders for their disks. One that does not answer, or runs an earlier release, counts as keeping for good.

Another tester started the relay with its first file, which listed only itself, so one of one agreed. A relay now saves the highest epoch that it has run, and takes no lower `keep_days` from a file of a lower one. At first a reload of that file still did.

**Cost.** Expired recordings are hidden but stay during an upgrade, or while half of the relays are away.

**Tests.** `TestAStartTakesNoLowerKeepDaysFromAnEarlierEpoch`, `TestARecordingIsRemovedOnlyOnceEveryRelayWouldExpireIt`, and "outlives shorter keeps" in `TestABucketIsTrustedOnlyOnProof`.

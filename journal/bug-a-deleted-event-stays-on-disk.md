# A deleted access list stayed on the relays' disks

**Found by.** A tester of events, who found its address in `rulings.log` a minute after `event delete`.

**Cause.** Emptied parts were only appended to the log. The parts of a save that had failed were never emptied.

**Fix.** A replica rewrites its log when a part is emptied. Each save also empties the parts that are older than both documents and belong to neither.

**Rejected.** Emptying a save's parts as it fails. Its repeat on another relay has the same names.

**Test.** `TestADeletedSetUpLeavesEveryDisk`.

**Cost.** Each change of a set-up rewrites the replicas' logs.

# A deleted access list stayed on some disks

**Found by.** The developer of [the same fix for posts](bug-a-full-disk-keeps-erased-text.md), and then by reading.

| It stayed | Cause | Fix |
|---|---|---|
| On a full disk | A log is replaced by writing the new one beside it. | The relay deletes its log once as many others as a majority, and at least two, have shown that their disks have the same. |
| If it lost to a rival, or its deletion got 503 | Only the relay that had replaced a list emptied it, after the acknowledgement. | Every relay that sees a list lose empties it. |
| On a relay that had stood in for a replica | Only replicas rewrote their logs. | It does so once the replicas have the part. |

A failing disk vouches for nothing, and proofs from before the failure do not count. So two full disks do not rely on each other.

**Not chosen.** Having every relay empty any part that is older than the standing list. At a heal, parts come before the ruling that names them, which may yet win.

**What failed.** At first a change of the list alone also emptied what failed saves had left. A tester had a held-up request empty its caller's next list that way, which was then confirmed. That is undone, and `TestALateRequestEmptiesNoPartOfItsCallersNext` guards it.

**Cost.** A change of a set-up waits for a rewrite of the log. With too few sound disks [the list stays on a full one](bug-full-disks-keep-erased-text.md). What a failed save has left goes only once both the list and the event have been changed or deleted, after any cut has healed.

**Tests.** `ledger/document_test.go`.

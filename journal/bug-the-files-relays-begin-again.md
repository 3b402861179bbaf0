# The file's relays all lose their disks, and begin a second cluster

**Fixed while a relay that has joined can reach them, or one of them has [its spare list of members](bug-a-cluster-is-founded-twice.md). A limit otherwise:** `TestTheFilesRelaysBeginAgainOnNewMachinesUntilAMemberReturns`.

**Shows.** The outside check had every listed relay leave, and start again with an empty disk, while six that had joined ran on.
They were ready in 1 s, founded a second log, and refused the others' hellos for good. Removed people got in, and posts were missing.

**Cause.** Only a disk says who has joined, so this looks like a first start. A relay that had joined told the members that it missed, one every 2 s, and never one that had left.

| Option | Verdict |
|---|---|
| Take a stranger's hello under the key as proof of a cluster | Not built. Only neighbours dial, and the file's relays may have none. |
| Hold the whole start until somebody has had time to tell | Not built. Every start with an empty disk would wait, even beside running neighbours. |
| Tell often, and let only a first start wait | **Chosen.** |

While no listed relay is in reach, two relays of each region post the list of members to one of them every 100 ms.
Blank books count as a new cluster's only 500 ms after the start, and never once members have changed. Joins and `/readyz` wait for that.
A new cluster is thus ready no sooner than 500 ms after its start.

**What stays a limit.** If they lose their whole machines, and all that have joined are down or cut off for those 500 ms, the file's relays get the same inputs as a new cluster's, which must serve.
They lack the earlier rulings and posts until they are told. The two then merge, and neither loses any: `TestAClusterThatBeganAgainMergesWithThoseThatHadJoined`.
Only a command to found a cluster would close this, and a file alone has always been enough.
The same holds for a relay that can write no spare list, which warns of that, and for the chart's founders, since a pod has only one volume. An operator can take `--founders` away after the first start. The chart cannot: no template runs then, and an upgrade may be what mends a failed install.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of disks. Its test is no longer marked, and checks what the manual says.

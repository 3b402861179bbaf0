# Two links share a trunk in a partition

**Found by.** The review before this round.

**How it showed.** A regression scenario of `one_link` failed on 6 of 30 other seeds. So did a partition that was as long as a lease.

**Causes and fixes.** All three are races with the quick takeover from [a gateway that hangs](a-gateway-that-hangs.md).

| Cause | Fix |
|---|---|
| A relay offered before the far end had named all whom it had lost, so it took the lesser pair for the greater. The far end knew better, but had no other trunk, and so never waited. | An end also waits for a third region's word if only the far region has one. |
| A suspected gateway left the election before it left the part. Its heir then did not know that it had just been lost, and might carry on. | A suspicion counts as that loss. |
| A gateway gives up a silent far end early only while its own neighbours are on time. Once their links had ended, none was late. | A part that has just changed counts as late too. The link then ends by its lease, and the next waits a round trip. |

**Test.** `TestRegressionsHoldOnOtherSeeds` runs both scenarios on 27 seeds.

**Cost.** When both regions of a trunk have just lost relays, a region with no other trunk may now wait too, for up to 250 ms and four one-way delays.
A hang within 400 ms of a change in the far region is found by the lease.

**A sibling.** Where both regions stay whole by way of relays that hear both sides, that wait never ended, and the trunk was advertised but not taken. It now ends after a lease.
`TestATrunkIsTakenWhileBothEndsLackSomeOfTheirNeighbours` shows it.

# Two links share a trunk for a moment

**Found by.** The simulator's sweep: `one_link` in 3 of 2,000 seeds with sound (510193, 511473, 511996). No packet crossed twice, since tickets do not rest on one link.

| Cause | Fix |
|---|---|
| A gateway was cut off for 200 to 400 ms. Its heir [took over early](a-gateway-that-hangs.md), the cut ended, and the old gateway sent until it heard of that. | It sees the same silences as those who replace it, and holds its media in the queue. The far end says "close" in every control packet, so the first to get through ends the link. |
| In a cluster of two regions both split, and the two lesser parts linked up at once. Only a third region was thought able to tell them better, but a dial across the same trunk does too. | They wait for the time to dial, as in any larger cluster. |

**Wrong guesses.** Sending again as soon as the far end was heard left 1 seed in 80: that end had replaced the link just after the packet left. The hold now lasts one more crossing.
Waiting only while a link to the other part was in sight changed nothing, since after a one-way cut that link had not been dialled yet.

**Tests.** `TestRegressionsHoldOnOtherSeeds` runs `a-gateway-is-cut-off-for-a-moment`, `a-gateway-is-cut-from-its-heir-for-a-moment` and `both-of-two-regions-split`.
They failed on 15, 15 and 12 of 40 seeds, and now on none of 120, 120 and 80.

**Cost.** After a cut of over 150 ms between a gateway and both its heir and its far end, which nobody acts on, media comes back one one-way delay and 25 ms later.
In a cluster of two regions that both lose their gateway at once, the trunk is taken up to 250 ms and four one-way delays later.
The link's format is the same. While an older relay is at either end, the overlap can still happen.

**What is left.** A gateway that hears all and is heard by none cannot know, and learns it one crossing after it is replaced.

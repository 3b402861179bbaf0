# After a partition, the wrong part of a region gets its trunks, or the loser waits too long

**Found by.** The simulator's sweep: 10 failures among the splits' seeds 500001 to 506000.

| Seeds | Cause | Fix |
|---|---|---|
| 500444, 500714, 501594 | A part counted the regions behind its trunks by the cluster file. It could win although the next trunk was cut, and pictures then stood until the partition ended. | Each relay tells the parts of a split neighbour which of its own trunks have no link. They leave those out. |
| 504047, 504626 | A part whose only far side had given way hoped for that trunk for the whole second. Its clients were back after 3.03 s. | A link to a part that has given way is no hope. |

**Tests.** `a-part-wins-by-regions-that-it-cannot-reach` and `a-part-hopes-for-a-far-side-that-has-given-way` in `TestRegressionsHoldOnOtherSeeds`. They failed on 40 and 6 of 40 seeds, and now on none.

Of those ten seeds, one still fails. Of 2,882 partitions that guided no fix (seeds 600001 to 604000), 6 failed before and 4 after, and none that had passed.
[The rest are open](bug-late-after-a-wide-split.md).

**Cost.** The greeting has one more field, and a status two. Older relays skip them, and a part whose neighbour is older counts as before.
A far side [can relent](split-regions.md#two-links-on-one-trunk), so a relay may now ask its clients to move and take that back.

# After a partition through several regions, pictures are late or wait for its end

**What still happens.** If the network splits several regions, pictures are back up to 1.3 s late, or only when it heals. Late means beyond the promised 3 s.

**Open.** `TestOpenBugs` shows it with two files.

**Found by.** The simulator's sweep: 4 of the 1,420 partitions among the splits' seeds 1 to 2,000.

| Seed | What happens |
|---|---|
| 167, `only-path-comes-back-to-a-region.yaml` | Two parts of a region are joined only through relays of another region that are on neither side. A packet may not come back to a region, so media cannot take that way. Those behind it have `source_unreachable` until the partition ends. |
| 1434, and 1668 in `parts-choose-twice.yaml` | Parts first win trunks by their size, and then by what they reach. Clients move twice, and are back after 3.1 s. In a ring, two links can share a trunk for half a second meanwhile. |
| 822 | Regions learn late that the part that they had links with has given way, and their clients move after 1.7 s. |
| 603665, 601454 | In a ring of six, the cut that decides which part should win is two trunks away or more. The part that loses was the only way to a region, until the partition ends. |

On real processes, a side of four relays in four regions said that it was stranded 1.6 s after the cut. A viewer that had changed relay by itself 0.4 s before the cut then had a picture stand for 3.05 s.

**What we tried.** [A relay that is regaining regions now waits](bug-stranded-while-regaining-regions.md), which mended two other seeds. [Parts now hear of a cut one trunk away](bug-a-part-wins-by-regions-that-it-cannot-reach.md), and [equal sides keep their clients](bug-clients-leave-an-equal-side.md).
[A relay now waits for its own dials](bug-stranded-while-it-dials.md), which does not mend the two files above.
Letting the 1 s before a relay says that it is stranded run on, while only outdated adverts say that all is well, mended one seed of 14 and no near miss. It was dropped.
Having the greater parts wait too, until each can know the others' reach, took `parts-choose-twice` from 22 failing seeds of 40 to 15. It would delay every split of two regions, so it was dropped.
All 22 have two links on a trunk for a moment, and none is late.

# Rare faults of a relay that is stopped now and then

**What still happens.** If a relay keeps being paused, a picture can freeze for 4 s.

**Open** for the first below.

**Found by.** The simulator's sweep.

| How it shows | What is known of the cause | Test in `TestOpenBugs` |
|---|---|---|
| The only relay of a transit region stutters, with stops of up to 1.9 s. Tiles stand for up to 3.6 s. | It takes its trunks back at each wake. Its neighbours change between stranded and not, and clients go back and forth. | `a-lone-transit-relay-stutters-1057.yaml` |
| A gateway stops for 500 ms and loses its trunk. One base layer of its own viewer is then missing for a second beside other sources' higher layers. That is 1 of 1,000 seeds with three such stops each. | [Mended](bug-a-wait-for-a-repair-that-cannot-come.md). | None |

For the first, [three causes are mended](bug-clients-go-back-to-a-stutterer.md), and its file fails on about 3 seeds in 10, from 5. What is left is a stop that is too short to leave for,
then a long one, and then a move across two trunks. Not hoping for a trunk to a relay that stutters changed nothing. Nor did holding it down for 8 s after its last stop, and not 3: 8 of 40 seeds became 7.

The usual cause of the second [is mended](bug-a-woken-relay-drops-its-media.md).

One of those 3,000 seeds failed otherwise: 5 of 115 base packets overflowed a trunk of 2 Mbps in the second of a stop. It is not traced.

A third fault, in which a trunk was taken for thin under a quota, no longer shows in `harsh/1880`. [The quota's page](bug-quota-below-the-fixed-work.md) has one like it.

On real processes, two of five seeds of `short-of-cpu.yaml` had tiles return 3.0 to 3.2 s after a relay began to stutter. In the one that was traced, the region had two relays.
The sound one took the region for split, and gave its trunks to the one that stuttered. That case [is mended](bug-stutterer-outranks-its-neighbour.md).

## A long stall just after a join: mended

`TestStallsNeverPutHigherLayersBeforeBaseLayers` kept frames for 1.3 s, where a relay keeps them for 1.9. With 1.9, stalls of up to 2.5 s from a viewer's join on broke `base_last` on lines of 1.4 and 6 Mbps: 32 of 69 base packets overflowed.
The whole backlog left at once, before the line had been measured. The longer keep is meant for replays that are under way.

Now a camera's slot that has sent nothing for 1.3 s starts again at a keyframe, unless a pacer holds its line. The test keeps frames as a relay does.
On 28 seeds of each of its ten cases, four runs failed before and one after. That one, seed 21 with medium tiles, lacks a source for a second with either keep, and is not traced.

# Three rare faults of a relay that is stopped now and then

These are open.

**Found by.** The simulator's sweep. Each is one of the 1,126 harsh seeds up to 2,000 that have a throttle or stutter and no policer.

| How it shows | What is known of the cause | Test in `TestOpenBugs` |
|---|---|---|
| The only relay of a transit region stutters, with stops of up to 1.9 s. Tiles stand for up to 3.6 s. | It takes its trunks back at each wake. Its neighbours change between stranded and not, and clients go back and forth. | `a-lone-transit-relay-stutters-1057.yaml` |
| After a stop of just over 400 ms, one base layer is missing for a second beside other sources' higher layers. | The stop outlasts the links' lease, so the stream starts again from a keyframe. Real processes showed the like on a machine that stalled. | None: `harsh/129` showed it until an unrelated change reshuffled the seeds. |
| Under a quota of 71% for all relays, a stage stands for 4.8 s with `trunk_congested`. | A trunk is taken for thin until the quota ends. Why was not traced. | `harsh/1880` |

No fix was tried. A longer lease would mend the second, and would find every hung relay later.

On real processes, two of five seeds of `short-of-cpu.yaml` had tiles return 3.0 to 3.2 s after a relay began to stutter. In the one that was traced, the region had two relays.
The sound one took the region for split, and gave its trunks to the one that stuttered. That case [is mended](bug-stutterer-outranks-its-neighbour.md).

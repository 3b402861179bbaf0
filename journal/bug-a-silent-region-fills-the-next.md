# A silent region's clients fill the next ones

**Open.** In `outages/region-into-full.yaml`, 120 displaced clients need the spare room of three regions. The last of them play after 3.2 to 3.4 s.

A trace of the slowest: silence takes 0.5 s to tell, and the dead neighbours 0.3 s. Both listed relays of the next region say `full`. One of the second says hello, and is full by the time of the join.
The third region takes the client after 1.7 to 1.9 s. Earlier arrivals have just had their keyframes, so it waits up to a second at the gate.

| Tried in the simulator, seeds 1 to 4 | `resume_3s` | Worst, ms |
|---|---|---|
| As it is | 22, 26, 6, 43 | 3,417 |
| One `full` sends the rest of that region to the end of the round | 11, 14, 15, 34 | 3,305 |

That is too little for another rule. The cure is to deal far shares beforehand, as `shares` does within a region. Relays would have to report their room across trunks.

**Shown by** `TestOpenBugs`, from [its table](../internal/lab/sim/testdata/open/bug-a-silent-region-fills-the-next.txt).

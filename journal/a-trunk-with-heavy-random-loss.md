# A trunk with heavy random loss

**Problem.** At 20% random loss a trunk carried more probes than media. Losses raise a doubt, and a train settles it. Each false alarm excused more loss, but no more than 25%, which chance passed again within a second.
A train's tail also lost over a quarter about one time in three, which doubled the next train.

**Choice.** A link with no room drops the end of a train's head. Losses strewn over its first half are random, so the train that clears a doubt also measures the random loss.
Above 6%, three times that loss is excused, and a tail must lose a quarter of the rest. The figure fades once the smoothed loss has fallen to half of it. Last miles are as before.

The smoothed loss was not used as the measure: it cannot tell a policer from random loss, and would excuse the overflow that it is meant to find. A budget for probes was not built either. It would cap the bytes, and leave the trunk paced by one doubt after another.

**A wrong guess.** The first version still counted only runs of losses. A policer at half the load then went unfound after 3 s in 10 seeds of 12: among so many runs it adds few, and only makes them longer.
Now the rest of a run counts too. In 60 runs of `TestHeavyRandomLossHidesNoLimit` the limit was always found. One estimate left the load 7% above it, and one of the old code's 6%.

| `scenarios/outages/lossy-trunk.yaml` | Overhead | Frozen seconds |
|---|---|---|
| Simulator, before (3 seeds) | 3.5 to 3.9 | 24 to 25 |
| Simulator, after (6 seeds, half the audience) | 1.70 to 1.78 | 3 to 5 |
| Real processes, before | 2.9 | |
| Real processes, after | 1.65 | 7 |

**Lost reports.** Such a trunk loses reports too. When that of a head's first half was lost, nothing was measured, and another train followed. The measure now begins at the first packet that was reported.
Over 24 seeds at a fifth of the audience, the worst overhead went from 1.88 to 1.74. We first tried sizing a train without the earlier trains (`61bcd785`). That left 1.83, and changed every last mile too.

# A slow line is late out of a silent region

**Open,** though a tenth as common as it was. `harborline-outages.yaml` had 16 breaches of `resume_3s` at a quarter of its audience.

**Cause.** A phone's every step takes a round trip of 60 ms or more. Its join reached the next region 1.55 s after the fault. With no marks it may then need a new keyframe, which the gate can hold for 1.08 s.
Others were sent 0.7 s of the high layer at once, into a queue of 26 kB, and spent over a second on repairs.

Simulated: that scenario's silent region alone, with 48 phones in it, on seeds 1 to 10 unless a row says otherwise.

| | `resume_3s` | Worst, s |
|---|---|---|
| Before, on seeds 1 to 5 | 41 | 3.04 to 3.27 |
| **A moved viewer opens with base layers,** unless its marks show the higher one | 63 | 3.10 to 3.55 |
| **And once a second relay is silent, the next dials race** | 7 | 2.71 to 3.32 |
| And that opening lasts until a picture has been reported. Not kept. | 8 | 2.77 to 3.29 |

The scenario itself, cut to 36 s with its three crashes, now holds in the simulator on seeds 110 to 114, at 3% of its audience.
On real processes at a quarter, seeds 110 to 112 had 4, 2 and 0 breaches, and a worst resume of 3.17 s. All three were void, on a busy host.
Four more at a fifth, two at a time on that machine, were void too, and had 1,400 to 9,800 violations.

Since a client [says how long it has had no media](bug-a-silent-region-fills-the-next.md), it seldom needs a new keyframe. The test's scenario went from 29 breaches on 12 seeds to between 3 and 6.

**What is left.** Silence takes 0.65 s to tell, the dead neighbours 0.25 s, and the far dial and join 0.35 s. Where no cached keyframe will do, the gate and a round trip to a far sender bring that to 2.8 s. One lost packet or TCP segment then adds 0.2 s.
The browser's dials do not race yet.

**Test.** `TestOpenBugs`. With a round trip of 60 ms and 1% of loss it showed on 1 of 330 seeds, and then on none of 41. So the file has 150 ms and 2%, where 11 of 16 show it. Those breaches were not traced to the same cause. The former line and seed must now hold, as `regressions/resume_3s/a-phone-leaves-a-silent-region.yaml`.

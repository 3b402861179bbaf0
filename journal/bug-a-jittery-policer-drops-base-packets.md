# A policed last mile with jitter drops a few base packets beside higher layers

**Found by.** A tester of the fixes for last miles.

**How it shows.** 100 viewers watch a stage and two tiles through 1 Mbps policers with a bucket of 50 kB and 15 ms of jitter. In about half of the runs of 25 s, one or two of them lose 4 to 7 of about 120 base packets in a second, while they are sent a higher layer.
That breaks `base_last`, long after the join and with no fault. It shows on real processes and in the simulator.

**Likely cause.** While a layer is lowered, the relay probes the line for more. A policer shows its rate only once its bucket is empty, so the probe empties it, and the media right behind it is dropped too.
In one simulated run, 255 of 391 reports with four or more losses beside higher layers came within 0.2 s of such a probe. The breaches themselves were not traced packet by packet.

**Still open.** No fix has been tried. One would hold media back until the policer has earned its tokens again, which delays every policed line at each probe. `TestOpenBugs` shows it with `open/jittery-policer.yaml`.

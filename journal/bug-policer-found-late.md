# A policer that had cut a keyframe off went unheeded until the next

**Found by.** The review before this round.

**Cause.** On a trunk a doubt took four runs of losses. A policer with room for the mean load drops only the end of each keyframe, which is one run.

**Fix.** On a trunk that usually loses under 0.5%, one report that names a quarter of its packets as lost, and at least two, raises a doubt.

**Tests.** The regression `policer-found-late-7101988`, which failed on 6 of 60 other seeds and now on 2. Twenty scenarios in which [a policer begins unseen](bug-policer-begins-unseen.md), on 12 seeds each, failed 95 times before and 82 after.

**Cost.** A burst of random loss on such a trunk draws a probe of up to 288 kB. Each false alarm doubles the wait for the next, up to a minute.

**Not kept.** Any two losses in a report: on a dense trunk chance gives those, and the false alarms then hid a real policer for 12 s.
Halving the pace during the doubt gave 75, and shedding higher layers a fifth fewer. Both would cost every viewer behind the trunk at each false alarm.

**A fault of the fix.** Such a doubt has no rate to give, yet it took the place of one from slow packets, and raised the pace from 300 kbps to 2 Mbps. The regression `load-rises-while-a-train-is-on-its-way-7450` caught that. The new rule now also leaves a trunk alone whose packets have waited.

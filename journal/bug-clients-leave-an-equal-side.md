# Clients leave one of two equal sides, and lose their senders

**Found by.** The outside check's `partition-random`, seed 2901, on real processes: a picture stood for 8.6 s. The same partition shows it in the simulator.

**Cause.** Each side had six relays, so both should keep their clients. But one side's farthest region could not be counted until it had made its offer, and it must wait with that for the
time to dial its own longest trunk. The other relays waited only for as long as their own trunks take. So they said `move`, and `stay` 100 ms later, and their clients were by then on the other side.

**Fix.** A relay also waits while another in its reach has chosen a link to a region that it does not reach yet. The limit of 1 s stays.

**Test.** `two-equal-sides` in `TestRegressionsHoldOnOtherSeeds`. It failed on 8 of 40 seeds, and now on none. Of 400 random partitions of a ring of four regions of three, `resume_3s` broke in 4, and now in none. Of 400 more it broke in one, [for another cause](bug-stranded-while-it-dials.md).

On real processes the same partition now breaks nothing, in one run. [Another of that run](bug-late-after-a-wide-split.md) had one picture back after 3.05 s.

**Cost.** The clients of a side that does turn out to be the lesser may be told later, within that second. Among the splits' seeds 500001 to 506000 none failed for it.

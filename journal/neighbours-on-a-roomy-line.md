# Neighbours on a roomy line

**Problem.** On real hosts, shops of three viewers broke `base_last` seven times at one change of speaker, whose keyframe came from the cache. Their lines were a third full.
The simulator shows it when relays are busy and every high layer is cached. About half of such lines are never [rationed](shared-lines.md), and there:

- Each viewer sent its replay at the line's whole rate, all at one moment.
- A viewer took its neighbours' packets for a slower line, or looked for a policer after the losses. Either sent 300 to 500 kB of padding.

**Decision.** A viewer that has lately met [transient queues](transient-queues.md) **has neighbours**. Its first 62 kB still leave at once, which is a usual keyframe.
The rest goes at a third of its pace, or twice its load. It doubts only a slowness that its load would feel.

| Option | Why not |
|---|---|
| Ration every such line | A rationed viewer costs several times the CPU. |
| No long replay on any line with a bottleneck | Not built. Lone viewers at home would wait for the gate too. |
| Count the viewers at each address, across the region | Not built. It costs a message for each join, and a VPN has thousands at one address. |
| A wait is no sign of a download, beside neighbours | It halved the shops' missed switches. But breaches beside a download on a jittery line rose from 70 to 99, in 48 seeds. |
| Short heads of trains while a download is suspected | A small policer under jitter was then never measured: 9 of 40 seeds failed, against 1. |
| Short heads beside neighbours | They ended no breach. Heavy jitter passes for neighbours, and a policer's depth was then read too low: 1 to 3 of 60 seeds of `jittery-policer` failed, against none of 80. |
| No neighbours on a line that one viewer fills | 6 or 7 of 24 seeds of `download-at-a-join` failed. With the pace on such lines too, 15 of 120 did, and 23 before any change. |

Each change's gain, in breaches of `base_last` and packets dropped, on twelve seeds of 16 shops of three and of 10 offices of five:

| Change | Shops | Offices |
|---|---|---|
| None | 13; 4,758 | 11; 2,540 |
| The pace | 1; 151 | 5; 718 |
| Fewer doubts, and the short heads that were dropped | 1; 75 | 5; 675 |
| Half as many transient queues will do. This row also has the two options about downloads, which were dropped. | 0; 0 | 0; 32 |

On twelve seeds that guided nothing, still with short heads:

| Viewers, Mbps, queue | Breaches | Missed switches in a run | Switch excess p99, ms |
|---|---|---|---|
| 3, 25, 100 ms | 6, then 0 | 26, then 12 | 174, then 154 |
| 5, 50, 50 ms | 33, then 0 | 8.5, then 3.5 | 152, then 147 |
| 2, 15, 60 ms | 32, then 2 | 22, then 4.4 | 175, then 176 |

The next run of the bad day on real hosts had no overflow on a shop's line. It had five breaches of another kind there: pictures stood for a second on a relay whose host had stalled. A paused or throttled relay did not show that in the simulator.

**Wrong guesses.** We expected a replay of 250 kB, but it has only the lowest temporal layer until its end. And the sign seemed safe on lone lines, where it held for 3 of 2,000 stages in `ordinary-lines`.
But on a full line of 1 Mbps under heavy jitter it held half of the time.

Since these changes reshuffled its draws, sound seed 42 lacks a base layer for a second as its trunk is squeezed to 585 kbps. It is marked among [the seeds that are not traced](bug-seeds-that-are-not-traced.md), and its scenario passes on 59 other seeds.

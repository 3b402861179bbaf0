# A switch on a full machine

**Partly overturned:** [late flushes are now brief, and tiles start from renewed keyframes](brief-flushes.md).

**Problem.** With the whole all-hands on 32 cores, a new speaker took 155 ms at p50 and 700 at p99, and viewers had their layer for 0.96 of the time. The aims are a p99 of 150 ms and 0.995. **Both are still missed.**

**Method.** `harborline.yaml`, seed 72, on a 32-core AMD EPYC. Short runs have no faults, 10 to 14 s of joining and 15 s after it, so six switches. Each figure is one run.
The host's speed drifts by more than most of these changes gain, so compare only within a table. Relays also counted the gaps between a stream's frames, as those arrived and as they left.

## Where the time goes

Means in ms, over the network's delay. The full size is d72f4f24's schedule.

| Until | Half size | Full size | The slowest 1% at full size |
|---|---|---|---|
| The sender is asked | 13 to 15 | 19 to 24 | 21 |
| It has captured the keyframe | 33 to 35 | 41 to 43 | 34 to 52 |
| The viewer has the notice | 24 to 27 | 64 to 75 | 84 to 134 |
| The keyframe is whole at the median relay | 64 to 66 | 87 to 97 | |
| The viewer's first packet | 75 to 77 | 149 to 161 | 303 to 356 |
| Its first frame | 79 to 81 | 155 to 168 | 362 to 416 |
| A frame with no freeze after it | 79 to 81 | 158 to 176 | 443 to 529 |

The slowest viewers are on relays with 270 to 450 of them on one thread. In the burst about 50 threads share 16 cores, so a round of such a shard takes an estimated 200 ms, which is a freeze.
Of the gaps over 200 ms that left a relay, a sixth to a fifth had arrived so.

## The floor

These are estimates from the prices in [a large relay](a-large-relay.md) and [the cost of a visit](the-cost-of-a-visit.md).
Before a viewer has the speaker, its relay must write a notice (20 µs), read and take a view (19), and copy, seal and send 37 kB (48). For 12,000 that is 1.04 core-seconds.
The relays get 18 cores, less 1.7 for the shaper and senders, and use about 10.6 between switches. The "idle fifth" of the machine is mostly the time between bursts.

| | The work takes | With 77 ms for a late capture, the sender's line and a home's |
|---|---|---|
| All else stands still meanwhile | 64 ms | 141 ms |
| Tiles and links go on | 183 ms | 260 ms |

The whole burst is about three times that work: acknowledgements, saves, the last speaker's frames, and 50 kB of tiles' keyframes for each viewer.

## More wakes and threads lost

We were sure that the crowded mode did the harm, with its tick of 24 ms, its single thread and its deafness to bells. It was the best of all these. No relay was allowed to cut.

| Variant | Relays' cores | Switch p50 / p99 | Missed | Frozen seconds |
|---|---|---|---|---|
| The crowded mode | 12.0, 11.8 | 157 / 492, 145 / 399 | 17, 7 | 4.5, 3.4 |
| None; 128 viewers on the first loop, and 170 on others | 13.7 | 156 / 640 | 119 | 3.0 |
| None; 32 and 150 | 14.1, 14.3 | 198 / 856, 202 / 850 | 242, 277 | 5.9, 5.8 |
| None; 32 and 100, and collections in a lull | 14.7 | 214 / 780 | 181 | 5.7 |
| None; a control loop from the second shard on | 14.4 | 203 / 1,036 | 176 | 5.4 |

The second row and one run of the third were void. All but the first row broke `resume_3s`, and most `base_last`.

**The misses were a bug.** A batch of visits is dated at its start. A thread that loses its core sends the rest 20 to 200 ms later, and the estimator took that for a download's queue.
On two saturated cores, 145 of 1,120 lines were held to base layers for 10 s, and then got 98 MB of probes. Each viewer's error is now measured and taken off (`subscribe/skew.go`).
At full size with no crowded mode, one line was then misjudged and no switch missed.

## What was kept

These ran after that fix, again with no cuts. Bold ones were kept. The first and fifth were narrowly void, and the fourth broke `resume_3s` once.

| Variant | Relays' cores | Switch p50 / p99 | Notice | Gaps over 200 ms in 10,000: arriving; leaving | Frozen seconds |
|---|---|---|---|---|---|
| The crowded mode | 12.1 | 160 / 570 | 70 | 27; 122 | 5.8 |
| **A: two frames a visit, not three; the longest wait first; tiles go along** | 12.1 | 155 / 516 | 71 | 23; 62 | 3.0 |
| B: A, and saves wait 200 ms, not 40 | 12.2 | 149 / 690 | 75 | 31; 76 | 3.6 |
| B, and bells and requests end a tick | 12.5 | 144 / 646 | 54 | 10; 61 | 2.9 |
| B, bells, and `SCHED_BATCH` with slices of 10 ms | 12.0 | 166 / 620 | 69 | 34; 78 | 3.8 |
| B, and **tiles' keyframes are not put off** | 12.3 | 147 / 544 | 78 | 36; 62 | 3.0 |

The parts of A were not measured apart. Later saves only made acknowledgements 55 ms later.
At half size, tiles' keyframes at once cost a little: a p99 of 158 ms against 150, and an asked-layer share of 0.9985 against 0.9991. But a new tile is no longer blank for up to 0.55 s, which no figure had counted.

**Lateness under 200 ms counts half towards a cut.** In six runs relays had cut for 7 to 30% of the time, and missed 3,600 to 14,000 switches. They froze no less than relays that might not cut. Its gain alone was not measured.

## Bells and threads, a second time

`80901b3c` also let bells, requests and the hurry end a crowded tick, and sent a late tile early. Each shard kept a thread, and the first was full at 170 viewers. Each had looked a little better in single runs.
Together they gained nothing over d72f4f24: asked-layer shares of 0.790 and 0.958, against 0.837 and 0.960. Its whole run on seed 73 broke no promise, missed 33,625 switches, and had a share of 0.933, 52 frozen seconds and a worst resume of 1.82 s.
A short `harborline-large`, of which the host withheld 83 core-seconds, had 1,140 violations. **So those were taken out.**
Two short runs of `big-relay` with that build had a switch p99 of 112 ms, and acknowledgements of 91 and 128 ms. One refused 178 joins.

## Result

Short runs, in turn, of seeds 73, 74 and 75. `bcf791ec` also has a cheaper send path and a cheaper crowd, so the gain is not all from this page. No promise broke. Its first run was narrowly void, and it has had no whole run.

| | d72f4f24 | `bcf791ec` |
|---|---|---|
| Core-seconds withheld | 35, 30, 2 | 36, 17, 7 |
| Asked-layer share | 0.840, 0.897, 0.939 | 0.920, 0.961, 0.963 |
| Frozen seconds | 12.8, 7.8, 5.7 | 7.9, 4.3, 3.9 |
| Missed switches, of 69,800 | 20,665; 6,950; 5,973 | 7,197; 2,541; 1,832 |
| Switch p50; every p99 is a miss | 272, 186, 150 | 202, 148, 176 |
| Switch p99 at any layer | 602, 509, 451 | 556, 444, 469 |
| Acknowledgement p99 | 503, 360, 361 | 430, 406, 433 |
| Relays' cores | 12.4, 12.2, 11.8 | 12.7, 12.5, 12.2 |

**The crowded machine.** On one seed the stage's share was 0.956 for a210a47d and 0.960 for d72f4f24, which admitted about as many. So its earlier fall from 0.96 to 0.92 probably came from admitting a quarter more.
On another it was 0.982 for d72f4f24, and 0.981 with A, the bells and the threads.

## Not built

- **New tiles from a longer cache.** By our estimate a quarter of the viewers would replay 25 kB, where now all get 50 kB of keyframes. It is the largest part of the burst that could go. But a cache must begin with a keyframe, so it only halves those, and only at this rate of switches.
- **Shorter waits at a crash.** Streams that crossed the dead gateway's trunk wait for a keyframe, and the gate holds that for up to a second. [Sending the gap again](when-a-relay-dies.md) breaks `one_copy`.

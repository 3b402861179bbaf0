# Where a switch waits

All figures here are from the simulator (`TestFigures`), with all 48 relays and 2% of the audience. CPU is free there,
so they show the protocol's delay and leave out the time to fan a keyframe out to 250 attendees on each relay.

## Stages

harborline.yaml, seed 1, mean ms over the floor:

| Samples | Request | Capture | Transit | Assembly | Freeze |
|---|---|---|---|---|---|
| All | 10 | 17 | 24 | 4 | 0 |
| Slowest 1% | 10 | 21 | 57 | 32 | 0 |

Request is the round trip of the sender's line, and capture the wait for its next frame. Transit includes 15 ms for the keyframe on the
sender's uplink. We expected the tail to be on the trunks or at a shut gate. It is on the home lines: offices have a p99 of 69 ms,
and homes 105. A home pays a round trip for the notice and its view, and another for a lost packet. Its p999 of 245 ms is
the 200 ms stall of signalling, which an explicit view cannot avoid. We left these as they are.

## Alternatives

Each was built and run on harborline.yaml with 4 s of joining, 30 s and no faults; seeds 1 and 2. Joins weigh
about three times as much in so short a run, which is why replays reach the p99 of stage delay. In the whole scenario it is 62 and 74 ms.

| Design | Commit | Switch excess p50; p99 | Join excess p50 | Stage delay p99 | Frozen share p99 | Client overhead |
|---|---|---|---|---|---|---|
| Kept: name the floor, replay, send a keyframe at once | | 58, 50; 98, 88 | 123, 129 | 324, 361 | 0.0024, 0.0016 | 1.072 |
| Explicit demand only | ed08379 | 104, 106; 178, 194 | 122, 131 | 287, 358 | 0.0014, 0.0025 | 1.072 |
| A fresh keyframe for every start | 901c30c | 58, 50; 101, 90 | 816, 906 | 60, 62 | 0.0013, 0.0019 | 1.080 |
| Last miles paced at 2.5 times their load | 76e026e | 95, 87; 127, 120 | 361, 378 | 144, 148 | 0.0093, 0.0068 | 1.058 |

None costs or saves bandwidth on trunks (overhead 1.192 to 1.197), and packets on trunks and to clients are within 1% of the kept design's.
CPU was not measured; pacing would split each keyframe into more sends. Explicit demand and pacing lose on the switch.
Fresh keyframes lose on the join, whose target is 300 ms. [Repair](trunk-repair.md) has its own page.

## The last speaker's layer

On small-meetings.yaml 14.1% of trunk media was unneeded. A dropped layer lingered for 200 to 300 ms, its withdrawal waited for a
heartbeat at each hop, and the last speaker kept the floor's mark for 300 ms. Now only the base layer lingers, the high
layer is withdrawn at once, and the mark lasts 150 ms. That gave 7.1%, with a switch p99 of 64 ms against 63. The all-hands went from 5.1% to 2.9%.

## Control on trunks

The worst second was 1,286 kbps. Up to 50 kB a second on one link were directory entries: each change of a rate by a tenth was urgent,
and every control packet repeated it for a round trip. Small changes now ride with the heartbeats, which gave 1,057. We then limited
repeats, which halved the active link's worst second, from 45 to 20 kB, and left the figure at 1,060. So that was not the peak.
It comes in a new cluster's first second, on the longest trunk. On the one trunk that we traced, 20 pairs of relays held
links for that second. It hardly depends on the audience: 1,040 kbps with 240 attendees and 1,103 with 2,400, over 5 s of joining and 3 s more.

## Switches in a fault

These are reported apart, and we did not shorten them. Over all switches that are not calm, seeds 1 and 2, offices waited 105 and 111 ms
at p50 (the floor included), and 1,168 and 472 at p99.

| Case | Excess behind the fault, ms | Cause |
|---|---|---|
| A gateway crashes as the switch happens | 1,130 to 1,300 | The gate has just been used, and a new link may not replay what the last one carried. |
| A trunk is squeezed to 6 Mbps | up to 500, or a lower layer with a notice | The speaker's high layer and the base layers barely fit together. |

Replaying across the new link might save half a second, at the price of copies.

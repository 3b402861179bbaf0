# One schedule, and fewer visits

## The problem

On one 32-core machine the all-hands took 15.4 cores of relays and 12 of lab, and each switch saturated it: a p99 of 640 to 930 ms against an aim of 150.
A profile gave 32% to sends, 16% to SRTP, 15% to the edge, 11% to the backbone and 8% to Go's scheduler. A switch costs about 190 µs for each attendee, which
for 12,000 is 2.3 core-seconds on the 5 cores that are left. Sound doubled the sends, and the relays collapsed under it.

## What was tried

"Slice" is a few relays with their share of the load. "Quarter" is a quarter of the all-hands on 8 cores. Both ran on machines whose speed varied by 30% and more, so old and new ran at the same time where they fitted.

| Attempt | Result | Kept |
|---|---|---|
| Links, edge, signalling and saves as tasks of one loop with a 4 ms tick | Slice: 1.37 to 1.15 cores | Yes |
| Fewer threads | One is as good as two; eight cost 3% more | Threads follow the load |
| Sound leaves in the stage's send, and voices 20 dB down are left out | Sound costs 1.1 times the silent run. Quarter: 4.84 cores and a collapse, to 3.16 and a p99 of 365 ms | Yes |
| Two frames of the stage in a visit | 12% less CPU; the stage's p50 is 27 ms later | From 112 clients |
| Measure wide last miles for a fifth of the time, even with a little loss | Quarter: 2.71 to 2.21 cores, p99 303 to 193 ms | Yes |
| A new stage goes to everybody before anybody's tiles | Quarter: p99 334 to 293 ms, within the noise | Yes |
| The best packing of a visit into sends, by dynamic programming | 45 sends for 50 in a model; nothing measurable | No |
| A tick of 8 ms on relays without trunks | 1.5% | No |
| A tick of 12 ms, and no hurry after a switch | Full size: 14.6 to 13.3 cores, frozen share p99 0.17 to 0.12 | The tick, from 112 clients |
| Smaller shards | Quarter: the same p99 for 5 to 10% more CPU | See below |

## What we had wrong

- **That the quarter stands for the whole.** It has cores to spare. It promised 12.5 cores at full size, and the full size took 14.4. With every hardware thread busy, each does less.
- **That saving on the relays is enough.** The crowd needs over 10 of its 12 cores, and is as late at a switch as the relays are.
- **That saves could be prompt for nothing.** Deleting the lull brought acknowledgements from 700 to 330 ms, and put the saves back into the burst. The quarter's p99 went from 142 to 334 ms.
  The store is now a patient task, which sits out the first 80 ms of a burst.

At full size the latest relays were the six with 450 attendees, split 320 and 130 between two threads, and the kernel shares CPU by thread. Shards now fill at 230.
That, and keeping the hurry, are reasoned and not measured: both comparisons at full size were void, on a hypervisor that withheld 4 cores or more.

## Against the release before

`harborline.yaml` on one 32-core machine, `1f9a429` and `8d824f2` in turn, each with its own lab. The hypervisor withheld more from the old runs (38 to 121 core-seconds) than from the new (4 to 14), so this flatters the new.
On quieter machines the old release had given p99s of 640 to 932 ms. The p99 has not been shown to be better.

| Seeds 1, 2, 3 | Old | New |
|---|---|---|
| Violations | 39 (void), 24, 3 | 0, 0, 0 |
| Switch excess p50, ms | 198, 154, 174 | 134, 134, 131 |
| Switch excess p99, ms | Missed, 1,792, 1,924 | Missed, 1,108, 670 |
| Frozen share p99 | 0.264, 0.148, 0.179 | 0.071, 0.057, 0.059 |
| Stage delay excess p50, ms | 47, 36, 38 | 65, 64, 62 |
| Ack excess p99, ms | 730, 722, 728 | 454, 437, 458 |
| Relays' cores | 15.7, 15.6, 15.5 | 13.2, 12.8, 13.1 |

## On 11 hosts

`ce1b837` on ten 8-core hosts and one that audits; the release before had 14 and one. All three runs were narrowly void, since the lab's requests ran 26 to 28 ms late at p99.

| | Switch excess p50 / p99, ms | Relays' cores | Violations |
|---|---|---|---|
| Seed 1 | 92 / 580 | 14.7 | 15 of `ordered_once` |
| Seed 2 | 106 / missed | 14.5 | 3 of `ordered_once`, 19 of `base_last` |
| With sound, seed 1 | 97 / missed | 16.4 | 1,000 of `resume_3s` |

None is traced. The `ordered_once` alarms may be resends of packets that the lab never saw. With fewer hosts, and no run of the old release beside them, these do not show whether the 60 ms visits cost anything where CPU is plenty.

## What is left

The aim of 150 ms on one machine is missed by far; [the manual](../docs/figures.md) has the figures. The burst at a switch is the bottleneck: a message, a saved record and an
acknowledgement for each attendee, and a keyframe. One record for a whole switch is not built.

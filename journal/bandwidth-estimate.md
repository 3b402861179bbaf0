# The bandwidth estimate

## The problem

`base_last` gives a link one second from a change of capacity to stop overflowing, and 10% random loss, jitter
or a process paused for 80 ms must lower nobody. An estimator that backs off by a fixed factor per round trip
needs 8 steps of 0.85 to get from 20 to 6 Mbps, which is most of that second at a 100 ms round trip, so none was built. Frames leave as
bursts, so arrivals can show the capacity directly, and the estimate can fall in one step.

## Options

Each row changes one thing in the estimator as it stood when the surge rule was added. The test is the emulated
link of `internal/congestion` with 20 seeds: 480 runs on healthy links, 1,500 on thin ones. Numbers are failed runs.

| Variant | Healthy link lowered | Overflow beyond 1 s | Other limits missed |
|---|---|---|---|
| **Chosen** | 0 | 1 | 2 |
| A standing queue is enough, whatever bursts do | 41 | 1 | 2 |
| 15% loss is enough | 137 | 0 | 203 |
| Window of 100 ms, not 250 | 2 | 59 | 3 |
| Window of 500 ms | 0 | 5 | 7 |
| No test of whether losses follow the slowest packets | 0 | 31 | 24 |
| No surge rule | 0 | 0 | 27 |
| A probe timed from its first arrival to its last | 0 | 145 | 123 |
| The pacer saves 4 ms, not 2 | 0 | 3 | 1 |

"Other limits" are a long queue, flapping, padding over 5%, slow recovery, and a layer left low that fits 80% of the link.

The probe's timing mattered most. Jitter or a pause can squeeze a train together, and one such train floods a
thin link. Timed from when it would have arrived over an empty link, a train can only understate the capacity.

## What failed, and wrong guesses

- I took the best prefix of a train as a lower bound. It is not: the empty link's delay includes one packet's own
  time, and a 1,400 kbps phone "proved" 14 Mbps. That packet's bytes are now taken off.
- A drain that shed every stream never ended, because nothing was sent and so nothing was reported.
- Reordered packets made bursts look up to three times faster than the link. They no longer count for timing.
- Counting unreported packets as delivered made a 1 Mbps link measure 4.4 Mbps. Leaving them out, but not out
  of the loss share, then hid a squeeze in both directions for over 2 s. The cluster simulator found that one.
- A shallow queue with 15% overload looks like random loss in every average. Where the losses fall tells them apart.
- On real processes phones measured about 1,500 kbps for 1,400. The lab did not charge IP and UDP headers, which are
  9% of a 320-byte padding packet. It does now.

## Thin trunks at their first load

A trunk's capacity may have been low for long before traffic first exceeds it, and then no second of grace applies.
So a trunk measures itself when its link becomes active. Surveying standby links too was worse: `base_last`
broke in 15 of 200 simulator seeds, against 11.

A link that opens after a fault starts with replays, which flooded a thin trunk before its survey was back. Pacing at
1 Mbps until then cut the seeds with overflow from 17 to 7 of 500. It costs every takeover a round trip. Without an
allocation at the moment that the link comes up, the replays left first and it gained little (19 to 14). The 7 are open.

Later changes are in [the fault matrix](fault-matrix.md) and in [thin links that show no queue](thin-links.md).

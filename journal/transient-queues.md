# Finding a shared line before it overflows

**Problem.** Only losses started [a ration](shared-lines.md), so every office with no relay lost base packets beside higher layers while it first filled its line.
`scenarios/office-relays.yaml` broke `base_last` 17 times in the simulator and 19 times as processes, and tiles stood for 6 s after an office relay died.

Unless it says otherwise, the figures are simulated runs of one office. "Floor" is 100 viewers who join a line of 60 Mbps and 50 ms in 20 s, "shop" is 12 on 10 Mbps and 300 ms, and "plant" is 70 on 50 Mbps whose relay dies and returns.

## The sign

| Option | Why not, or why |
|---|---|
| A slow start for each address | Not built. Thousands of separate lines behind a VPN would wait for it. |
| Ration an address to the width that pairs of packets show | Not built. Sixteen equal home lines look the same until their sum passes that width. |
| A queue that stands for most viewers | Not built. Ten keyframes overflow the floor's queue at a third of its capacity, long before one stands. |
| **Transient queues, and a test** | Frames leave for all viewers at once, so on one line they wait 3 ms for each other from about four viewers on. The wait ends before the next frame, as a download's does not. If pacing at the pairs' width ends it, the line is shared. |

The width read 60.5 and 10.0 Mbps. The floor was rationed at seven viewers and the shop at three.
We feared false alarms most. In the first 330 tests and cases of the simulator's suite, home lines were tested three times, and no test failed. One viewer on a far wider line, or a sum beyond the width, prevents a test.

## Each change by itself

Each row was measured on top of those above it.

| Change | Cause that it removes | Gain |
|---|---|---|
| The sign and its test | | `base_last` in 5 of 6 runs of floor and shop, then 1 of 8 |
| A loss cuts no rate while the line's queue is empty | A random loss of 0.2% had ratcheted the plant down to 37 Mbps. | 303 `resume_3s` on one seed, then none |
| A resting viewer counts with its allocated load | Packets with no transport-wide number were left out of the served rate, which often read as zero. The dead relay's viewers then came **unrationed**. | 2 of 8 runs of the plant broke a promise, then none. Their lost sound halved. |
| Pairs bound the capacity after heavy loss, and a packet that follows a neighbour's is in no pair | A line of 35 Mbps read as 40, and pairs read 23 to 52 for one of 50. | After a squeeze, losses last 0.8 s and not 2.1. |
| No search for a policer by padding, on a line that spaces bursts evenly at under 100 Mbps | Three newcomers' 512 kB at 20 Mbps each filled the floor's line. | 2 of 16 runs, then none of 20 |
| A tile that is a second behind on a full line skips to a keyframe, and starts from no old one | It never caught up, and had no notice. | `resume_3s` in 2 of 10 runs of the floor, then none of 16 |
| A ration halves its pace for 1.5 s when an office relay starts | Its first keyframes met a full line. | On a policer or a queue of 25 ms, 6 of 24 runs, then 1 |
| The shards' paces come from their reports, and add up to the line's | Each scaled its own by its load, so newcomers and a new speaker made 38 Mbps into 51. | With 16 joins a second on 50 ms, 6 of 6 runs, then 2 |

The search for a policer is a trade: one behind a link of 20 to 100 Mbps is now found by the media's first losses.

## What failed

| Tried | What happened |
|---|---|
| A queue must shrink by a sixteenth, or the rate is cut again | Beside a download the stage share was 0.76, against 0.78. Pairs had removed its cause. |
| A mean of transient queues that starts over 16 bursts, not 48 | Ten viewers on 200 Mbps were reported for nothing. |
| To hold back only the newcomers' part of the pace | It missed the rise at a new speaker, and the sum of the reports replaced it. |

## 800 viewers behind a relay

The floor over a viewer at home is about 8 ms at the median and 15 at p99: 1.5 ms for the keyframe on 200 Mbps, a hurried tick of up to 3 ms, and the fan-out.
We guessed that the relay slept through the keyframe, but it is awake from the change of floor. The wait was the fan-out, at 0.05 to 0.14 ms a viewer, with 230 to 345 on a shard.
An office relay has its machine to itself, so it now starts a shard for each 100 viewers. These are followers, in single runs of processes on a busy machine.

| Viewers, cores | Viewers a shard | More than at home, p50 and p99, ms |
|---|---|---|
| 800, 4 shared with the lab | 345 | 44, 102 |
| 800, 9 | 230 | 14, 41 |
| 800, 9 | 100 | 14, 18 |
| 230, 4 | 230 | 12, 20 |
| 230, 4 | 80 | 13 to 19, 18 to 23 |

## Beside a download

A download keeps the viewers waiting, so the new test fails there, and the test by losses that follows starts from a lower capacity. BBR's overflows lowered it further.
While loss is light and a queue stands, the capacity is now at least three quarters of the pairs' width. Beside a real BBR download the median stage froze for 15% and 86% of the time without that, and 0% with it, in one run.
**It is still a loss in the simulator,** with CUBIC and a new speaker every 2 s. Over 12 seeds the stage share was 0.80 before this work, 0.66 without that floor, and 0.72 with it. Tiles that skip ahead cost about 0.04 of that. To exempt the last speaker gained nothing. [That is open](bug-an-offices-stages-stand-beside-a-download.md).

## Where it stands

| 80 viewers, `scenarios/shared-line.yaml`, three new seeds | Stage share | Sound lost | Line used |
|---|---|---|---|
| 40 Mbps, with a queue of 50 or 300 ms | 0.998 to 1 | 0 | 91% |
| The same with a policer | 0.994 to 1 | Up to 0.3% | 90% |
| 20 Mbps | 0.64 to 0.71 | Up to 0.3% | 95% |

| 80 real clients on 40 Mbps, one speaker, one run each | Sound | Median stage frozen | The download's share |
|---|---|---|---|
| Alone | 100% | 0 | |
| Beside CUBIC | 99.8% | 0 | 38% |
| Beside BBR | 98.1% | 0 | 36% |

| `scenarios/office-relays.yaml` | Violations | Worst office's stage share | Its lost sound |
|---|---|---|---|
| Simulated at full size, seeds 2 to 6, before the floor above | One, of 4 packets in an office's first seconds | 0.952 to 0.979 | Up to 1.0% |
| Processes, 14 offices and 780 attendees on 9 busy cores | 24 `base_last` while joining | 0.951 | 0.8% |

In that run tiles stood for a second, at one moment and on two relays, beside higher layers, probably because stages go first on the pacer. A base layer that has stood for 400 ms now goes with the stages. No run has confirmed that this was the cause.

| Frozen seconds, three seeds | Before | After, with other work of the same release |
|---|---|---|
| `ordinary-lines`, a tenth of its audience | 2.5 to 2.6 | 1.5 to 1.9 |
| `worse-lines`, a quarter | 5.1 to 5.2 | 4.5 to 5.0 |
| `policers`, a quarter | 1.5 to 2.3 | 1.4 to 1.5 |
| `all-lossy` | 12.4 to 14.4 | The same |

## During an upgrade

By their code, earlier releases skip the new field of a line's datagram. No mixed run has checked that. If such a relay takes a line over during the 1.5 s of pacing, it could take a lossy shared line for separate ones, for up to 10 minutes.

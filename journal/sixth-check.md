# A sixth check, and what the fixes after cb3363e cost

## The recorder

It shares no code with Trunkline. It runs twelve relays as processes with about 120 clients, records what they send and get in 33 scenarios of faults, and checks that against each promise.

| Breaches | cb3363e, seed 2701 | bd7debb, seed 2801 | 20d6bf3, seed 2901 |
|---|---|---|---|
| `resume_3s` | 18 | 14 | 2 |
| `sound_3s` | 17 | 3 | 0 |
| `base_last` | 38 | 26 | 2 |
| `explicit_refusal` | 13 | 43 | 0 |
| `acks_survive` | 32 | 7 | 6 |
| `ended_stays` | 19 | 0 | 0 |
| `enters_once` | 2 | 0 | 0 |
| `keyframe_rate` | 2 | 0 | 0 |
| The seven other checks | 0 | 0 | 0 |

The last ten are known issues: six `no_quorum` under a quota, three breaches beside a download, and, by its symptom, a picture that was 8.6 s late in a partition.
Of the added scenarios below, 24 ran then too. Only [a removal and a restart](bug-a-move-waits-for-good.md) broke a promise, by 54 refusals.
At bd7debb all but one were beside a download or under a quota of 25%. That run's tester then added 31 scenarios: long outages, cells of five, reloads, spares, lost disks and an upgrade. They found six bugs.
A second reader found that one correction of a false alarm had made `acks_survive` weaker, and a third mended that.

Seven more testers tried the clients, the operator's tools and the fixes, on real processes. Each bug's page says who found it. Every one of them found something new.

## The all-hands

`harborline.yaml` at full size, on shared 32-core machines. All runs are here. Each pair ran in turn on one machine, under the new judge. "Void" is by the lab's own lag.

| Seed | Relays | Void | Violations | Asked-layer share | Frozen seconds | Switch excess p50, and p99 at any layer | Largest relay |
|---|---|---|---|---|---|---|---|
| 1 | cb3363e | Yes: the host withheld five cores | 188,283, before the joins had ended | | | | |
| 1 | d0e4580 | Yes | 0 | 0.920 | 59 | 154, 431 ms | 196 MB |
| 2 | cb3363e | | 2 | 0.964 | 37 | 124, 433 ms | 113 MB |
| 2 | d0e4580 | | 0 | 0.964 | 44 | 131, 423 ms | 209 MB |
| 3 | cb3363e | Yes | 0 | 0.970 | 37 | 116, 431 ms | 114 MB |
| 3 | d0e4580 | Yes: the shaper stood for 3.8 s | 40,205 | 0.895 | 69 | 148, 485 ms | 201 MB |
| 1 | cb3363e | Yes | 1 | 0.951 | 53 | | |
| 1 | 7a46a70 | | 0 | 0.963 | 43 | | |
| 2 | cb3363e | | 1 | 0.977 | 28 | | |
| 2 | 7a46a70 | | 0 | 0.966 | 40 | | |

The four of the 40,205 that we read were last miles that overflowed in one second. That fits a shaper that lets 3.8 s go at once, and was not traced further.
cb3363e missed no switch in seeds 2 and 3. The new relays lower viewers when they wait for a core, and missed 11,639 to 89,882. We did not trace the memory; a crowded relay collects garbage more rarely.

These ran alone.

| Build | Run | Void | Refused | Asked-layer share | Violations |
|---|---|---|---|---|---|
| bd7debb | Seed 1, while the host withheld four cores | Yes | 932 | 0.52 | 34 |
| | Seed 2, while it withheld three | Yes | 0 | 0.73 | 0 |
| | With sound, seed 1 | Yes | 0 | 0.76 | 0 |
| | Relays on 10 cores, seed 1 | Yes | 0 | 0.46 | 1 |
| | On 7, seed 2 | | 1,830 | 0.21 | 159 |
| 7a46a70 | On 7, seed 2 | | 0 | 0.18 | 436 |
| 1aaf0a8 | On 7, seeds 1, 2 and 3 | | 6,680, 5,208, 5,183 | 0.83, 0.67, 0.69 | 1, 3, 0 |
| | On 10, seeds 1 and 2 | Yes | 0, 1,577 | 0.58, 0.63 | 1, 2 |
| | With sound, seed 1 | Yes | 0 | 0.76 | 0 |

The last seven breaches were all of `base_last`. [Three](bug-a-squeeze-stops-a-medium-tile.md) have a fix, which has not run on too few cores at full size. [Two](bug-a-repair-dies-with-its-gateway.md) are open, and [two](bug-seeds-that-are-not-traced.md) are not traced.
`global.yaml --audience 0.05` [lost its links](bug-too-many-relays-lose-their-links.md) at 7a46a70, and gave no report then or at bd7debb.

## The simulator

[The figures](earlier-measurements.md#random-scenarios) are of d0e4580, from seeds 500,001 (plain), 510,001 (sound), 520,001 (thin), 530,001 (harsh), 540,001 (both), 550,001 (splits) and 570,001 (stalls) on.

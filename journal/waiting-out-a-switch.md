# Waiting out a switch

What this page chose has been replaced by [one schedule](one-schedule.md) and [shedding for CPU](shedding-for-cpu.md).

**Problem.** With the all-hands on one machine, the slowest switches are those with a freeze just after them. [A busy machine](a-busy-machine.md) had
found no more work to cut. So we looked for work that need not be done at that moment.

## A slice

The machine was shared, so most runs are of a slice: 9 relays in 2 regions with 2,450 attendees and 30 senders, for 24 or 26 s. The relays had 3 cores, of which they used
2.1 to 2.6, and the crowd had 4. Its switch excess is like the full size's, at about 160 ms for p50 and 430 for p99.

One run's p99 says little: a single bad switch sets it. The median over switches of the worst excess follows the relays' CPU closely,
which moved by a fifth with the host's other work. Compare runs of equal CPU.

## Where the burst goes

CPU in the second after a switch, less that in the next second, in ms, for 2,800 attendees on 10 relays:

| Writing notices and acks | Reading views | Saving | Collecting garbage | Fan-out | Links, shards' other work, scheduler |
|---|---|---|---|---|---|
| 70 | 51 | 63 | 34 | 73 | 41 |

Fan-out is understated, since a keyframe is paid for within that second. Steady work has a flat profile: 38% is the kernel's send path, and 15% encryption.

- **A freeze is one round of a shard.** In a log of the stage's gaps, most were simply the 170 to 280 ms between two visits. The relays' threads
  queued for a core about six times as long as they ran. Hardly a switch was lowered: the asked-layer share falls with frozen time.
- **Go collected at the switch**, because that is when the heap grows. Stops took up to 28 ms, and marking up to 164 ms. Between switches marking took 6 to 23 ms.
- **Tiles' keyframes are as large as the speaker's.** Among thousands, somebody's new tile needs a keyframe of nearly every camera, and all
  its viewers get it. In the first 400 ms a viewer got 32 packets of them, and 31 of the stage's keyframe.

## What was tried

Medians over the switches of all runs of a build. Builds of one group ran in turn. "Frozen" is seconds of frozen streams at a switch, as the range over runs.

| Group | Build | Runs | Relays' cores | Worst excess, ms | Frozen |
|---|---|---|---|---|---|
| 1 | Before | 4 | 2.3 to 2.4 | 483 | 1,546 to 1,917 |
| 1 | Garbage collected 0.7 to 1.2 s after a switch | 9 | 1.9 to 2.5 | 419 | 145 to 1,853 |
| 1 | That, and changed tiles ask for keyframes 0.25 to 0.5 s later | 9 | 2.3 to 2.6 | 434 | 591 to 3,161 |
| 1 | Both, and shards of 64 | 3 | 2.4 to 2.6 | 384 | 790 to 1,244 |
| 2 | Garbage collected later | 8 | 2.2 to 2.5 | 402 | 431 to 4,125 |
| 2 | **That, and views saved 0.4 to 0.7 s after the switch** | 8 | 2.2 to 2.6 | 301 | 37 to 1,390 |
| 2 | Both, and tiles ask later | 8 | 2.2 to 2.6 | 303 | 20 to 2,258 |

In the valid runs of group 2, postponing saves took the p99 from 306 to 434 ms down to 212 to 254, and the asked-layer share from 0.952 to 0.989 up to 0.996 or more.
The price is the ack: its p99 went from about 200 ms to 700. People wait for the picture and not for the ack.

We had gathered saves for 120 ms before, and found that it did nothing for the p99. Nor did 250 ms do much. Those saves still land in the burst.

They wait only where the kernel says that threads queue for cores, which stolen time alone does not cause. With 900 attendees on 3 relays and cores to spare,
the ack's p50 / p99 was 23 / 107 ms with the change and 22 / 101 without. We have not run it on several hosts.

## At full size

`harborline.yaml` without events, for 50 s, on a quiet 32-core virtual machine. The builds of a pair ran in turn. Relays used 14.8 to 15.5 cores.

| Build | Seed | Switch excess p50 / p99, ms | Frozen share p99 | Asked-layer share | Ack excess p99, ms |
|---|---|---|---|---|---|
| `701dc2e`, which gathers saves for 120 ms | 1, 2, 3 | 210 / 934; 160 / 768; 147 / 478 | 0.163, 0.103, 0.060 | 0.911, 0.957, 0.970 | 356, 315, 316 |
| Saves at once; garbage and tiles later | 1, 2, 3 | 227 / 930; 186 / 826; 171 / 509 | 0.177, 0.104, 0.085 | 0.922, 0.945, 0.966 | 208, 198, 209 |
| `91e7f20`, where nothing waits | 2, 3 | 220 / 896; 218 / 846 | 0.145, 0.123 | 0.927, 0.934 | 258, 292 |
| **That, with garbage and saves later** | 1, 2, 3 | 158 / 892; 133 / 680; 134 / 415 | 0.165, 0.071, 0.060 | 0.945, 0.971, 0.979 | 728, 726, 714 |

The first two rows are one pair, and the last two another, on another machine. Seed 1 of `701dc2e` broke `base_last` once. Seed 1 of `91e7f20` was void, as the host withheld 216 core-seconds.
Removing the gathered saves seems to have cost the switch, and postponing them wins that back. Against `701dc2e` the p99 is only a little better, and the target is still far off.

## Not kept

- **Tiles that ask later** (`9a4f524`). The keyframes did move, to 0.3 to 0.7 s after the switch, but neither the slice nor the full size showed a clear gain. In the simulator,
  with 1,200 attendees, the p99 went from 90 and 93 ms to 94 and 100. A new tile also stays blank for longer. It was [built again](the-speakers-way.md), and [taken out again](a-switch-on-a-full-machine.md).
- **Shards of 64.** Three runs cannot show a gain of that size, and small shards cost CPU where it is plentiful.

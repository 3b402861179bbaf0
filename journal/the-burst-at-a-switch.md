# The burst at a switch

## The problem

On one 32-core machine, with shedding turned off so that it could hide nothing, the all-hands had a switch p99 of 450 to 800 ms. The *median* attendee was frozen for 3 to 5% of the time.
At 0.6 of the audience the same build gave 148 ms. So the protocol was not slow: the machine was full.

A profile binned by the time since a switch showed 305 µs for each attendee above the steady 100 µs in each tenth of a second. For 12,000 that is 3.6 core-seconds, with 7 cores to spare: half a second of saturation.

| µs for each attendee and switch | |
|---|---|
| Wakes and extra turns, since nothing waited for a tick | 75 |
| Signalling: two writes 38, reading a view 23 | 70 |
| Keyframes and reviews | 57 |
| Saving: protocol 18, disk 14 | 32 |
| Garbage | 23 |

No item is large, so we cut several a little, and put the rest in a better order.

## What was tried

"Quarter" is 3,300 to 3,500 attendees on 8 cores. "Full" is 24 s of the all-hands without faults. Most rows are two or three runs each, and a run has only 11 switches.

| Attempt | Result | Kept |
|---|---|---|
| A run takes the size of a lane's later frame, and padding may exceed 255 bytes | 42.5 to 37 sends a second; client overhead 1.106 to 1.124 | Yes |
| One send for each visit | In a model, 1.4 sends a visit need 13% of padding, against 6% for 1.9. The bytes cost about what the sends save. | No |
| A late stage goes before all tiles | Full: p99 806 to 646, with less stolen time. Without a limit on the tiles' wait it broke `base_last`. | Yes, with the limit |
| No tick after a switch, as before; or the usual 12 ms; or 3 ms | 3 ms costs about a tenth of the wakes of none, and takes 8 ms off the transit of 12 | 3 ms |
| Answers of the store and of other shards wake the loop, and wait for no tick | With CPU to spare, ack p99 105 to 66 ms | Yes |
| A 3 ms tick on every relay that forwards | At 0.6: the notice 33 to 22 ms, for up to 9% more CPU, on a host that was stealing | No |
| **A bell**: a datagram that the kernel steers to a second socket, which ends the tick | At 0.6: the notice 34 to 19 ms, the keyframe request 16 to 12, p50 82 to 79, no CPU. **p99 did not move**: 174 and 165 against 183 and 166. | Yes |
| Signalling gets 4 ms of a turn after a switch, in place of 0.5 | Quarter: first frame p99 353 and 417 to 337 and 276 | Yes |
| 10 ms for both signalling and stages | No better, and tiles were later | No |
| Saves wait for 200 ms | Quarter: one run, which collapsed while joining | No |
| Shards of 120 in place of 230 | Quarter: p99 249, 197, 243 to 417, 331, 250 | No |
| Views read by the successor of `encoding/json` | 8.3 to 3.6 µs. Two libraries that use `unsafe` took 1.8 and 2.3. | Yes |

## Two designs that we only bounded

- **One plan of a frame for all viewers.** All that viewers could share (finding the next frame, parsing its descriptor, sizing and ordering packets) is 4.8% of a relay's profile. Sealing is 18% and the kernel's send 32%, and both are for each viewer.
- **One saved record for each relay and switch.** The store's protocol is 18 of the 305 µs. Syncs are already shared.

## What we had wrong

- **That the lab's lateness was in the figure.** Clients are judged by the kernel's arrival times, and their requests ran 2 ms late at p99. Only their NACKs were late, and now go first.
- **That small slices are fair.** Half a millisecond of signalling between batches of tiles made 450 notices take 17 turns.
- **That more threads get a large relay a fairer share.** They do, and the handing over between them costs more.
- **That a relay should pace itself under what it got in a burst.** That suits a quota. On a machine that shares fairly it [collapsed](shedding-for-cpu.md).

## Against earlier releases

`harborline.yaml` on one 32-core machine, each build with its own lab, in turn with `1ea029f`. The two halves ran on different machines. "Stolen" is core-seconds that the hypervisor withheld.

| Build | Seed | Stolen | Valid | Violations | Switch excess p50 / p99, ms | Frozen share p99 | Relays' cores |
|---|---|---|---|---|---|---|---|
| New | 1 | 203, with the warm-up | No | Over 700,000 | Missed | 0.72 | 16.9 |
| `1f9a429` | 1 | 25 | Yes | 12 | 177 / missed | 0.192 | 15.9 |
| New | 2 | 3 | No | 0 | 137 / 570 | 0.113 | 13.6 |
| `1f9a429` | 2 | 3 | Yes | 0 | 149 / 1,020 | 0.101 | 15.7 |
| New | 3 | 4 | No | 1 | 123 / 526 | 0.097 | 13.5 |
| `1f9a429` | 3 | 13 | Yes | 2 | 167 / 1,656 | 0.125 | 15.7 |
| New, with sound | 1 | 1 | No | 32,926 | 276 / missed | 0.308 | 15.6 |
| `ba52ad0` | 1 | 5 | Yes | 0 | 166 / 852 | 0.110 | 15.1 |
| New | 4 | 4 | Yes | 0 | 114 / 497 | 0.079 | 13.2 |
| `ba52ad0` | 2 | 1 | Yes | 2 | 157 / 734 | 0.085 | 15.0 |
| New | 5 | 1 | Yes | 0 | 108 / 532 | 0.078 | 12.8 |
| `ba52ad0` | 3 | 2 | Yes | 1 | 166 / 768 | 0.089 | 15.0 |

The p99 is better, and freezes are not. Against [the build before this work](one-schedule.md#against-the-release-before), which was not run beside it, the cores are the same and the frozen share is worse: 0.057 to 0.071 then.
We take that for the price of putting stages before tiles, and did not show it. The sends that were saved do not show in the total either.

## What is left

The relays' cost is now mostly sealing and sending, so the machine stays full for some hundreds of milliseconds at each switch. [The measurements](../docs/figures.md#the-all-hands) have the result.

# The speaker's frames wait for no tick

## The problem

With CPU to spare, a new speaker took 90 ms at p50 and 170 at p99, over the network's delay. The aims are 55 and 100.
The lab also answered a WebSocket ping at once, which hid the 10 ms that a relay's challenge adds to `take_floor`. A ping and its pong now cross the last mile.

## The roofline

These are means for `harborline.yaml` at half its audience.

| Part | ms | Why it cannot be less |
|---|---|---|
| Request | 10 | The round trip of the sender's line |
| Capture | 17 | Half a frame |
| The sender's line | 20 | 37 kB of high keyframe at 20 Mbps, behind 12 kB of medium |
| Trunks | 2 | Jitter, on about two of them |
| Fan-out | 6 | Half of 150 viewers at an estimated 80 µs, on one thread |
| Last mile | 4 | 12 ms for each home, which are 28% |
| All | 59 | |

## Each change by itself

The simulator has the real ticks and free CPU. These are `TestFigures` with `-packed`, on the all-hands without faults, for 50 s and seeds 1 to 4.
To save time, the rows have 6, 4, 3 and 3 relays a region, and 240, 150, 150 and 150 attendees. Fewer relays make some ways a hop shorter, which flatters the later rows a little.

| Step | Switch p50, ms | p99 | Transit, mean | Stage delay p50; p99 |
|---|---|---|---|---|
| Before | 80 to 91 | 175 to 225 | 58 | 57; 110 to 126 |
| A bell ends each frame | 56 to 65 | 135 to 319 | 35 | 40; 90 to 107 |
| The speaker passes the hush | 52 to 62 | 93 to 117 | 26 | 40; 86 to 108 |
| Tiles' keyframes are spread | 51 to 61 | 94 to 140 | 26 | |

**Bells.** A stage passes up to seven relays, and each read its links every 12 ms. Only a frame's last packet matters, since viewers get whole frames. So a bell follows it, for each relay that passes the frame on to other regions,
and after a keyframe for all. A sender rings none, so its home turns every 3 ms, and every 1 ms within a frame. All this is only for meetings of 100 or more: with thousands of small ones, every turn would ring.
A bell goes twice, because offload joins the first to the packets before it, and the kernel steers a run by its first packet.

**The hush.** We had blamed the trunks' pacing. A trace of each hop showed 7 to 29 ms on the *quiet* trunks, and 2 on the busy ones. A trunk is [silent before each base packet](bug-policer-begins-unseen.md), for 12 ms where it carries few cameras, and the speaker waited behind them.
The speaker now goes first if the base packets can still have their silence in time. A new speaker's first 40 ms always do.

**The challenge.** The relay asks for the keyframe when it sends its ping, and not when it gets the pong. On real processes the request takes 12 ms, where the sender's two round trips would be 20.
An abandoned claim costs a second of the higher layers on the trunks, and moves no floor. The notice still waits for the pong.

**Tiles' keyframes.** Among thousands, somebody's new tile needs a keyframe of nearly every camera, and all its viewers get it. In meetings of 1,000 or more those requests are spread from 200 to 550 ms after the switch.
A new tile is later by that much, but for the last speaker's. [An earlier try](waiting-out-a-switch.md#not-kept) was dropped because it did not move the switch, and it still does not.
At full size, one run each, the crowd's feedback was 144 ms late at p99 with it and 180 without. Frozen seconds were 11.4 and 12.8. **Overturned:** [they are asked for at once again](a-switch-on-a-full-machine.md).

**A bell ends a long slice.** After a switch a gateway's turn takes up to 14 ms of signalling and visits. At half size, one run each, transit went from 45 to 41 ms.

## On real processes

These are `2eb54fd7` on one quiet 32-core AMD EPYC, seed 41, one run each. None broke a promise. The crowd had 13 cores, or 14 with sound. Short runs are 22 s without faults. **Of the aims, only the 250 ms with faults is met, and only at half size.**

| Run | Valid | Switch p50; p99, ms | With faults, p99 | Stage delay p99 | Frozen seconds | Worst resume | Asked-layer share | Relays' + lab's cores |
|---|---|---|---|---|---|---|---|---|
| `harborline` at 0.5 | Yes | 69; 161 | 240 | 94 | 4.7 | 1,525 | 0.9985 | 8.1 + 8.0 |
| The same, short | Yes | 63; 127 | | | | | 0.9994 | 7.6 + 7.5 |
| Short, with `--no-gro` | Yes | 87; 278 | | | | | 0.9944 | 10.3 + 10.2 |
| `harborline` | No | 149; missed | 488 | 230 | 36 | 1,694 | 0.968 | 12.6 + 12.7 |
| `harborline-sound` | No | 195; missed | 572 | 295 | 61 | 2,156 | 0.946 | 13.2 + 13.9 |

- At half size the median keyframe is whole at a relay 26 ms after its capture, over the floor, where the roofline has 22. The rest of the median's miss is fan-out. Two relays of 130 viewers, one trunk from the senders, gave 66 and 108.
- Three quarters of the slowest 1% are homes, and two switches made 64% of them. Those two are not traced.
- The gateway's crash is 2.5 of the 4.7 frozen seconds. Streams that crossed its trunks wait for keyframes, and the gate can hold those for a second.
- At full size under 1.5 cores are idle for 0.2 s after a switch, with 65 to 71 threads runnable. Each hop then waits for a core.
- Both void runs had feedback within its limit at p99, and 460 and 432 ms late at worst, where 400 are allowed.

## The lab

[The crowd's floor](the-crowds-floor.md) stands: **the crowd is not much cheaper.** A saturated worker spends 21% on AES-GCM, 19% on reading sockets and 8% on sending feedback. No function of the rest takes over 3%.
Its savings came from the relays' rarer pings and smaller padding. With those and the smaller burst, short full-size runs were valid when it had 13 of 32 cores, or 14 with sound. Whole runs just were not, so it now gets one more, at the relays' cost. That split has not been run.

Variants ran as workers of one run.

| Attempt | Result | Kept |
|---|---|---|
| Skip a header's padding with one vector scan | That loop was 5% of a worker, and 1% once relays padded less | Yes |
| No struct copies in the check of order, and a table in place of four searches for each packet | 1.6%, within the noise | Only the first |
| Profile-guided compilation | +1.7% and −2.9% | No |
| When behind, play a client only to its overdue report, two datagrams at a time | Feedback 81 to 116 ms late at p99, against 64 to 81. A model had promised under half. | No, for the second time |
| The shaper passes a LAN's packets on uncopied | 1.5 to 1.4 cores, in different runs | Yes |

A relay was made to damage one packet in 20,000, and then to send one twice, under a crowd that was seconds behind. The judge counted 28 of 28 and 27 of 27, and none without a plant.

## A light relay

Its profile is flat too: links take half, and no part of them over 5%. The one large item was Go's monitor thread, at 8%. The relay read `/proc` 20 times a second with ordinary system calls, and each woke that thread for the rest of the turn.
With raw reads, the two took 1.9% of a relay with 150 viewers, where they had taken 4.9. Saves still wake it. The cache's expiry no longer walks all frames at each tick, which was about 1%.

## Tried and not kept

| Attempt | Result |
|---|---|
| 10 ms of visits in a hurried turn, in place of 2 | Side by side, under 1.5 ms at p50 |
| Slow last miles get the keyframe first | Side by side, homes 3 ms sooner and offices 1 ms later. The p99 did not move. |
| A LAN's tiles leave every 32 ms, in place of 16 | Relays 7.6 to 7.4 cores, one run each, which is within the noise |

## Not built

- **Sending a keyframe to viewers before it is whole.** It would hide the fan-out and a home's last mile behind the sender's line, an estimated 8 ms. But a slot would then switch to a frame that may never end.
- **The medium keyframe a frame later,** for 5 ms. An encoder that answers any request on all its layers would make two sets.
- **Bells for relays that only serve viewers.** They would take 6 ms off the stage's delay, for 30 more wakes a second on each.

# Thin links that show no queue

## The problem

`base_last` broke in 15 of the simulator's 20,480 seeds, and the estimator's emulated link missed a limit in 6 runs of 40 seeds. Both
rates were too low to work with, and the generator has no thin last miles. So `-thin` draws scenarios about congestion alone.
27 of its first 3,000 broke `base_last`: 15 on a trunk and 12 on a last mile. Each was traced packet by packet.

Almost none was a squeeze under load, which the estimator had been built for. Either the link had become thin while it was
lightly loaded, or the estimate was 3 to 25% too high. Neither makes a queue stand before the next keyframes overflow it.

## The decision

A verdict sheds layers, so it needs strong evidence, and that comes too late. Lowering the thresholds had already been tried, and
[lowered healthy links](bandwidth-estimate.md#options). We added a step between the two: a faint sign only paces the link, and orders a train.
A false alarm then costs a round trip of delay and no layer, so the signs can be weak. The all-hands did not change: in the simulator at 2% of its audience,
seeds 1 to 3 had a switch excess p99 of 93, 102 and 92 ms before, and 92, 94 and 91 after.

| Cause | Fix |
|---|---|
| A relay that woke late caught up by 40 ms, into a queue of 10 or 20. | It catches up by half of the longest wait that the link has allowed. |
| A train had to wait twice a large packet's time and 15 ms to count. At 420 kbps that is 61 ms, and the queue held 50. | Its steps count too: jitter that keeps the order gives few, a pause one, a bottleneck many. |
| An ordinary train proved 2.0 Mbps of an estimated 3.9, and was ignored, since trains only raised. | It orders a check. |
| Jitter of 3 to 5 ms hid a trunk of 10 Mbps. | Gaps deep in a burst are used, which jitter hardly widens. |
| A last mile's queue held its first burst, so it stayed unconstrained and was paced at twice its load. | That burst's rate becomes the estimate when the load passes half of it. |
| The report of that burst was lost, and a phone was paced at 20 Mbps. | The burst is repeated. |
| Resends left all at once on a slow line that had no estimate. | They are paced. |
| A survey's three trains drowned in the old gateway's traffic, which counted as no limit. | Two trains that are wholly lost mean 1 Mbps. |
| An estimate a little high filled a 20 to 50 ms queue. | A ramp in the least delay lowers it. Queues under 15 ms are paced at 95%. |
| Both ways fell to 300 kbps behind 500 ms queues, so no report came for a second. | Overdue reports stop the higher layers. |
| A survey's train pushed out a message that was not repeated, since over 600 bytes were unacknowledged. A takeover lost 330 ms. | The last 600 bytes are repeated. |
| On the emulated link, a train with a lost report or a random hole proved too little, and the next came 2 s later. | An even train counts its holes. A spoilt one is followed in half the time. |
| In a starved real run, one stall lowered a 400 Mbps trunk to 170 kbps. | A window that is a third one gap is no standing queue. |

One seed was the audit's mistake: after a partition it still took a cut pair of relays for a trunk's ends.

## Tried and dropped

These were run on the emulated link with 40 seeds, and were not committed.

- Timing every train from the emptiest large packet. On a phone the least delay was that of a 53-byte packet with 3 ms of jitter in it, and trains
  proved 1,286 kbps of 1,042. But a large packet takes its bytes off a short train, and layers stayed low in dozens of runs. It now counts half, and only for a train
  that overflowed or brought good news.
- Raising the estimate by the slope of a train's later part, to get past jitter. It proved 20.3 Mbps of 17 and flapped. So 10 ms of jitter still hides about a fifth of a link.
- Lowering on one slow train, with no check. With 10 ms of jitter it took 400 kbps for 331.
- A ramp with no least length. Jitter that keeps the order looks like one for a few milliseconds: 17 Mbps fell to 8.5.
- Believing a check's own rate. A train that joins a full queue proved 1.6 Mbps of 17. What the link has delivered is now the floor.

## Parity for a new speaker

In one full-size run a single switch set the p99, at 463 ms: a burst on one trunk froze four regions in the speaker's first 500 ms. We simulated such a trunk
(58 ms, 1% in bursts of 3, four senders) for 100 s with 200 seeds.

| Rows for each packet in a new speaker's first 550 ms | Runs with a switch over 150 ms; over 250 | Trunk overhead |
|---|---|---|
| 0.34, while the allowance is nearly half full | 36; 26 | 1.225 |
| **0.45, from all of the allowance (kept)** | 23; 22 | 1.225 |
| 0.6, and for keyframes too | 30; 30 | 1.225 |

The gain is small, and near the noise. Probably the rest are bursts of a dozen packets, which no parity within an overhead of 1.25 covers.

## Left as it is

- A lost keyframe request costs 1.08 s. Repeating it sooner is safe only with proof that it never arrived, and a sender that is slow to answer looks the same.
- Switches in a gateway crash or a squeeze are no shorter. Over the switches that are not calm, the same three seeds had a p99 wait of 1,168, 592 and 550 ms before,
  and 1,164, 736 and 556 after.

## Result

The first 3,000 `-thin` seeds went from 27 failures to 1, and 3,000 that we had not seen gave 2. The emulated link misses no limit in 80 seeds, all of which we had seen.

The usual seeds 1 to 20,480 went from 27 just before this work to 5 at `835f8f2`, which lacks the last three small fixes. But 20,480 others gave 12, so fixing the seeds that fail flatters the count; those others were
never run on the old code. In 7 of the 12 a base layer was missing, which the estimator has little part in. Of two rounds of 97 real runs, also without those fixes, `base_last` broke
in 2 and in 0.

## A second round

At `701dc2e`, about half of the 35 failures among seeds 200,001 to 220,480 came from congestion control. At one failure in a thousand seeds, a sweep cannot compare two
fixes. So we also drew narrower scenarios, which are not committed, and counted a second as bad from 2 overflowed base packets as well as from 4.

| Cause | Fix |
|---|---|
| A backlog of higher layers took 40% off the whole budget. On a trunk with 1.5 times the base layers' rate, it shed some of them for seconds. This was behind 4 of the 6 late resumes that we traced. | It takes only from the higher layers. |
| A newcomer's replay held up live base packets. | Replays have a class of their own. |
| A delay that rose to 150 ms on a light link looked like a queue. | Packets that arrive spaced as they were sent show an idle link. |
| In a partition, two links each took all of one trunk. | Both halve their pace, but only if relays are missing at both ends. A single crash costs nothing. |
| A check whose train was lost, or whose report was, counted as a false alarm. | It is repeated twice, and then believed. |
| A train whose first packet was lost was timed from an arrival that never was: 13 Gbps for 300 kbps. | It is timed from its first arrival. |
| Leaving out a train's longest gap gave 16.9 Mbps for 12.9 under 4 ms of jitter. | Its slope is the ceiling. |
| An idle trunk kept a squeeze's estimate of 296 kbps, and a fault brought it load 4 s later. | A large packet that arrives too soon brings a train forward. |
| Jitter hid each large packet's time, or the small packets that it is compared with had waited behind a burst. | A CUSUM over all large packets. |
| Before a drain, the next link sent three trains into a 10 ms queue that the old link was filling. | It stops at an even train, and sends no more until it carries. |

The sum test did the most. These are 3,000 runs of one trunk whose capacity falls three times under a light load, with up to 5 ms of jitter and queues of 10 to 50 ms:

| | Runs with 2 or more; 4 or more base packets overflowed | Checks ordered in 98 runs with no thin link |
|---|---|---|
| Before | 99; 22 | |
| Better rates from checks | 89 | |
| And the sum test | 17; 3 | 455 |
| And one packet counts as slow only beyond the mean jitter | 10; 1 | 253 |
| **Beyond twice that (kept)** | 11; 1 | 131 |

We had expected a higher threshold to hide squeezes. It did not, probably because each false alarm had kept the next check away for a second.
On 3,000 other seeds the same code gave 12; 3. In 2,000 runs of a drain or crash on a thin trunk, the last fix in the table took 109; 16 to 27; 1.

Part of that drain figure was our own doing: letting idle trunks send trains had let a link that stood by send them too.

### What it costs

In the simulator, means of 50 seeds at 15% of the audience, before and after:

| Scenario | Squeeze recovery p50, ms | Frozen streams, summed over seconds | Trunk overhead |
|---|---|---|---|
| `squeeze-swings` | 808; 755 | 44; 49 | 1.273; 1.292 |
| `squeeze-below-base` | 642; 740 | 318; 313 | 1.305; 1.310 |
| `link-shallow-queue` | 842; 816 | 53; 55 | 1.281; 1.286 |

The asked-layer share stayed at 0.9998 or more. The extra freezes in the swings came with the idle trunk's trains. Probably an estimate that rises sooner has further to fall.

### Tried and dropped

- A train's slope without the packets that it lost on the way. At 10% loss in bursts of 8, 9 of 120 runs of the emulated link stayed low or flapped.
- Doubting a train that was cut short by the mean of its two rates. A phone behind a 20 ms queue fell from 1,420 to 1,071 kbps.
- Sounding an idle link faster once the sum has begun to rise: 1 failure against 0 in 3,000 runs, which shows nothing.
- Choosing spread-out trains by a window's longest wait, and allowing a check 0.5 s after a verdict. Neither moved the count of 14.

### Result

Seeds 200,001 to 220,480 went from 13 breaches of `base_last` to 3, with other work landing too. Seeds 100,001 to 120,480, which guided nothing here, went from 12 at `835f8f2` to 6.
On real processes, on a busy machine, `link-shallow-queue`, `last-miles` and `squeeze-swings` held in 5 runs each.

Of the missing base layers that we traced, the most frequent cause was a tree that moved onto a squeezed trunk. Routes that heed capacity would end that, and we did not try them.

## Wide last miles lose the ends of frames too

A test of 2% loss on a wide line failed when one random draw moved. Over 200 seeds for each of three kinds of client, a tile stood for over 200 ms in 7 of 600 runs of 10 s.
A tile's frame is a packet or two, so a loss often shows only with the next frame, and a second loss doubles that. The packet of padding that follows each base frame on a
thin line now also does so after a NACK, if the loss is 1% or more or cannot be measured: 0 of 600, for under 1% more bytes. Doing so after any NACK gave the same, but would
add a packet to every tile's frame on ordinary home lines.

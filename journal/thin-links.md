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
- Two links of one thin trunk, in a partition, overflow it together. Starting every new link at half the capacity would slow every takeover.
- Switches in a gateway crash or a squeeze are no shorter. Over the switches that are not calm, the same three seeds had a p99 wait of 1,168, 592 and 550 ms before,
  and 1,164, 736 and 556 after.

## Result

The first 3,000 `-thin` seeds went from 27 failures to 1, and 3,000 that we had not seen gave 2. The emulated link misses no limit in 80 seeds, all of which we had seen.

The usual seeds 1 to 20,480 went from 27 just before this work to 5 at `835f8f2`, which lacks the last three small fixes. But 20,480 others gave 12, so fixing the seeds that fail flatters the count; those others were
never run on the old code. In 7 of the 12 a base layer was missing, which the estimator has little part in. Of two rounds of 97 real runs, also without those fixes, `base_last` broke
in 2 and in 0.

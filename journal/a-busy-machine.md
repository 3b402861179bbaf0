# Relays on a busy machine

What this page chose has been replaced by [one schedule](one-schedule.md) and [shedding for CPU](shedding-for-cpu.md).

**Problem.** On one 32-core machine the all-hands broke `base_last`, and its switch excess was 764 ms at p99, where
[separate machines](earlier-measurements.md#the-all-hands-on-15-hosts) give 110 to 130. So the protocol was not the limit. The question was what a relay should do when it is short of CPU.

Runs are `harborline.yaml` at full size without events, cut to 16 to 30 s, one each unless said. Up to 5 cores of other work ran at the lowest
priority. The same build varied by 1 core and by 200 ms of p99 between runs, so only large or repeated differences count.

## What a switch costs

A profile in bins of 50 ms shows about 2.1 core-seconds of signalling in the relays within 400 ms of each switch: 1.1 to write notices and acks, 0.55 to read
views and 0.55 to save them. The keyframe arrives in the middle of that. A trace of the scheduler shows 180 to 200 threads queued on 20 cores
then, and waits of up to 88 ms. A keyframe crosses up to nine relays, and each may be the one that waits.

## What was kept

| Change | How we knew | Result |
|---|---|---|
| Prefetch a viewer's state one visit ahead | The hot lines were first touches: a slot's progress, the SRTP index, the history's next record | Fan-out 9.4 to 8.3 cores |
| A count that moves by under 2% waits 20 s | A third write to every WebSocket every 2 s, as a hump in the bins | A third fewer writes |
| Shards of 128 clients, not 256 | The system shares by thread, so the largest shards starved | With one more core for relays: 36 violations to 1, p50 320 to 200 ms |
| A pressed shard rests 8 ms, and is not woken for reports | 190,000 context switches a second | 0.5 to 0.7 cores, together with a 4 ms tick for the links |

## Gathering saves: the switch against the ack

`2356a31` gathers; its parent does not. The first pair used an earlier form of it. Switch excess p50 / p99, and ack excess p50, in ms:

| Pair | Saves at once | Gathered |
|---|---|---|
| 1 | 198 / 736; 80 | 122 / 654; 162 |
| 2 | 185 / 536; 81 | 139 / 600; 167 |
| 3 | 192 / 606; 83 | 130 / 552; 166 |

People wait for the picture and not for the ack, so it stayed at first. It did nothing for the p99. The hard part was when to gather:

- On "pressed" it also fired on virtual machines with CPU to spare, whose wakes are often 0.4 ms late. The ack's p99 there was 150 to 166 ms, in `global.yaml`.
- On "worked 50 ms without a rest, twice" it fired in one relay with 5,000 attendees, whose shards really have that much to do. The ack's p50 went from
  63 to 89 ms to 212 to 219, and the switch gained nothing.
- With the limit scaled by the shard's clients that relay's p50 was 100 ms, and the shared machine still gathered.
- It still fired where a hypervisor steals time, even when only runs at a switch counted. [On several hosts](runs-on-many-hosts.md#code-or-machines) the ack's p99 was
  about 120 ms with it and 60 without.

So `1131754` removed it. [Saves now wait longer, on another signal](waiting-out-a-switch.md).

## Starvation gave wrong answers

Taking three cores from the relays made each of these common. A log of every slot that stood still for 850 ms, with its client's last visits, told them apart.

| Symptom | Cause | Fix |
|---|---|---|
| A round of one shard took 900 ms | Our own: we had cut `GOMAXPROCS` to 4 to save 0.6 cores, and four shards then shared them with links and signalling | 8 threads: 2,420 such gaps became 1 |
| A phone's tile got nothing for a second, while its stage did | A late visit may send only 40 ms of packets, and the stage took its turn | A late visit sends only base layers |
| A new speaker got nothing for a second | The tiles' backlog used up each late visit. That was our earlier fix for the opposite fault. | One frame of every slot first |
| No media for 3 s, and no notice | Silence was counted from when a frame was chosen, not sent | Counted from the last packet |

The second and third have tests that poll a shard only every 400 to 450 ms.

Those fixes left gaps: a late visit could still send or resend a higher layer while a tile had nothing for a second. A shard cannot know when it will next run,
so since `40d9052` each slot that has been kept waiting gets one packet before any higher layer does. A slot that lateness has left without a keyframe holds
the higher layers back. The test stalls a shard at random, for up to 2.5 s, on five kinds of last mile, and checks the second that begins at every 10 ms.

The letter of `base_last` can still break. What left before a stall cannot foresee it, so the test excuses a second that ends in over 700 ms of one.
In [a slice](waiting-out-a-switch.md) whose relays used over 70% of their cores, about one run in ten still had a violation, or in one run five.

## What did not help

| Try | Result |
|---|---|
| A tick for the links alone | 1.96 to 1.88 cores in that loop. Its cost is cold memory for each packet, not wakes. It is kept because [hundreds of relays on a machine](../docs/architecture.md#scale) need it. |
| Time slices of 0.3 ms for relays | p50 207 against 180 ms |
| A thread of its own for the links, with a short slice; also with a higher priority | p50 153 and 136 against 140 ms, and 0.4 cores more |
| A few goroutines that write all WebSockets, instead of one for each | p50 192 against 185 ms. We had been sure that Go's run queue held the keyframe up. It was the kernel's. |
| Pinning each relay to 1, 2 or 5 cores | 13.4, 14.1 and 14.4 cores against 15.0, and p99 538, 554 and 453 against 594. The lab would have to know each relay's load beforehand, and skew or a crash would starve one. |

## What is left

With about 14 cores of steady work on 20, a switch's burst takes some 300 ms to clear, and 2 to 4% of viewers see a freeze just after it. Those set the p99.
Five cores are the kernel's send path and two are encryption. [Waiting out a switch](waiting-out-a-switch.md) goes on from here.

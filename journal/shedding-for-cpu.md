# Shedding for CPU

## The problem

A relay that got less CPU than it needed went on trying to send everything. Every picture froze, heartbeats came late, and clients
moved to neighbours that were as short. There have been three designs. Unless a table says otherwise, figures are the stage's share on three relays of 250 attendees, throttled for 10 s from a change of speaker.

| Design | At 80% | At 50% | The all-hands on one busy machine |
|---|---|---|---|
| None (`1f9a429`) | 0.78 to 0.87 | 0.33 to 0.37 | |
| A ladder of eight steps for the whole relay (`b0c024c`; seven relays) | 0.88 to 0.94 | 0.19 to 0.39, and promises broke in every run | About 20 false steps a run |
| An estimate of the limit, and loops paced below it (as in `8ad8ddd`) | 0.91 to 0.94 | 0.85 to 0.88 | Far worse: up to 54,000 missed switches |
| **A share dealt viewer by viewer, and a quota told by its beat** | 0.98 to 0.995 | 0.87 to 0.97 | A third of its size: no step in 7 of 11 runs |

## What a profile showed

Five retunings of the ladder's constants had done nothing. Nobody had looked at a throttled relay. In thousandths of a core:

| | Sending, sealing, slots | Links | Feedback and reads | Signalling, saves, new connections | Reviews | Runtime, garbage, stops, the rest |
|---|---|---|---|---|---|---|
| Calm, 317 | 225 | 24 | 29 | 10 | 5 | 24 |
| The ladder at 50%, 145 | 37 | 8 | 14 | 42 | 9 | 35 |
| Only stage and sound, no quota, 133 | 54 | 18 | 21 | 10 | 7 | 23 |
| Nobody served, no quota, 88 | 10 | 18 | 16 | 14 | 6 | 24 |

So we had been wrong that the fixed costs are half. They are a quarter, and **the collapse fed itself**. A quota is enforced late, and what is overdrawn comes out of later periods. One collection (10 to 18 ms),
or one huge page being cleared (7 ms), therefore stops a relay for 200 to 800 ms. Its clients take it for dead and dial, links end and shake hands again, and that work overdraws the quota once more. What helped was to cut each of those loops.

| Change | Evidence |
|---|---|
| One thread under a small quota, and all shards on it | 0.64 and 0.81 became 0.88 and 0.93. A stop wakes every thread twice, and a second loop took a third of the quota at 25%. |
| Rarer collections, and no new huge pages | 0.88 and 0.93 became 0.93 and 0.94 with the first. Huge pages were 8% of a light relay's CPU, in lumps of over two quotas. |
| Connections are accepted in turn with the loop | At 25%, 2,352 late answers became 46. Other changes went with it. |
| Links bear with 1.2 s of silence under a quota, the tick grows to 60 ms, and thrift starts at the first stop | Twelve relays with 110 attendees at 50%: 197 links lost and 0.33 in a paced build, to at most 4 and 0.85 to 0.95. The longer lease alone gave 0.72 to 0.98. |
| The stage keeps its layer until the lower one can start, and tiles wait for that | Stopping the high layer at once instead: 0.80 to 0.85 against 0.85 to 0.88, both paced |
| A spare connection's ping goes unanswered | Its greeting was from better times, so clients left a late home, were refused, and had no relay for seconds. At 25%, 5 of 5 runs broke `resume_3s` before, and none of 6 after. |
| Viewers are dealt 72% of the quota, not 80% | Seven relays at 80%: 0.95 to 0.99 became 0.98 to 0.99, for twice the frozen seconds of tiles |

## Pacing lost

A trunk keeps its queue in the relay, below the link's capacity, so we did the same: the loop rested whenever it was ahead of 95% of the limit, and was never to be stopped.
We built that first and spent longest on it. Then we switched the rests off, to measure what they were worth. Six seeds each, on a quiet machine:

| | At 80% | At 50% |
|---|---|---|
| Paced | 0.91 to 0.94 | 0.85 to 0.88 |
| Not paced | 0.96 to 0.99 | 0.89 to 0.92 |

A stop is a rest that wastes none of the quota, and a change of speaker needs all of it. Pacing did help light relays (0.96), which the longer tick has partly made good.

It was worse on a shared machine. What a relay gets during a burst is no limit there, since it gets more afterwards. It believed in one, slowed itself, spun in probes and stopped tiles, and all that fed the overload.

## Telling a quota from a busy machine

The length of a stop does not tell: a busy machine gives stops of 25 to 100 ms too. The run queue's delay cannot, since a control group's stops count in it, and `cpu.stat` misses a quota that is set from outside.
But a quota's stops all end on a beat of 100 ms. Two beats in a row came by chance on the busy machine, and one relay gave up most of its viewers. So each stop off the beat now asks for one more beat, and long stops alone ask for two more.
Without a quota a relay must be late for 1.6 s, stops no picture, and comes back by its idle time, with no probe.

## What to give up first

Frame rates come before layers, since they take no keyframe. That is by reasoning. With thinning off the stage's share was the same (0.98 and 0.99 against 0.99 and 1.00 at 80%; 0.94 and 0.96 against 0.92 and 0.95 at 50%), and so were frozen seconds.
Tiles cannot come before the stage's higher layers, because of `base_last`. Longer slices for signalling, a longer wait for saves and rarer probes changed nothing that six runs could show.

## Shedding against moving

One relay of a region's three at 50%, while its neighbours have room. One run each:

| | Stage | Frozen seconds | Asked-layer share |
|---|---|---|---|
| Only shed | 0.98 | 24 | 0.91 |
| Shed, and after 2 s hand attendees on by the gapless move | 0.98 | 13 | 0.96 |
| Send everybody away at once, as a stranded relay does | 0.98 | 3 | 0.996 |

Moving wins clearly where there is room. We kept the middle way, at four times its earlier rate, because a relay cannot know in the first second whether its neighbours are being throttled too. We did not measure the last row with all of them short.

## Wrong guesses

- **Credit for the time of a stop**, so that the pace is met on average. The relay spent it in one burst and was stopped again, for ever.
- **A probe that ends with less CPU shows a lower limit.** A loop in debt ended every probe so, and went down to serving nobody.
- **Holding tiles for 119 ms saves visits.** Every frame at 15 a second then counted as late, which doubled them.
- **A stutterer's clients leave sooner if it goes silent.** They did, with no `resume_3s` in 9 runs, but `base_last` broke in 6.
- From the ladder: holds must count from the last visit and not from a frame's arrival, and a rush of handshakes is no part of the need.

## What is left

- At a change of speaker the first second of a 50% quota is lost to the backlog. Quotas that began between two changes gave 0.97 to 0.99, though soon after another throttle, which may have made them larger.
- At 15% and below, a busy relay cannot pay its fixed costs, and answers and notices come late.
- Under a stutter one attendee of 250 takes 3.0 to 3.5 s to play again, in about half of the runs, as with the ladder. The relay needs 2 s of such short runs to send everybody away.
- A viewer whose last visit had a higher layer, and whose next is a second later, breaks `base_last`.
- Twelve light relays at 50% still broke a promise in 5 of 40 runs, one with `no_quorum`. An independent check found them giving viewers up, because a quota of 3 ms is measured so noisily. That now goes by its mean.
- The simulator's harsh seeds fail as often as before, 95 of 2,000. Its clients are weighted, so one handshake can take a nearly idle relay's quota for seconds.
- Stolen time was imitated with busy processes on the relay's core. No real hypervisor was controlled.

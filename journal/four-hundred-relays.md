# Four hundred relays, and five thousand meetings

**Problem.** A relay's cost should grow only with its own region and its own meetings. Control had been measured at 58 kbps a
relay with 48 relays and 239 with 400, but those clusters differed in the size of their regions too. And `global.yaml` with 5% of its audience
collapsed on one machine within 5 s. [docs/architecture.md#scale](../docs/architecture.md#scale) has the figures that stand. "Before" here is `bced69d`.

## What grew with the cluster

We varied one thing at a time. Most of the growth was heartbeats, which follow the size of the region and may. The rest:

| What | Grew with | Now |
|---|---|---|
| Every relay of a meeting sent its head count to every other | the relays of the meeting, squared | One relay of each region sends the region's sum. |
| Adverts, refreshed every 10 s | trunks | 2 s for each trunk of the cluster, so a relay gets one a second at most |
| A relay held every source of its region | other people's meetings | It asks for the entries of its own region too. |
| A relay with a host asked all relays for raised hands every 3 s | all meetings with a host | The directory names hosts' relays, and the others send to those. |
| Each relay compared rulings with one anywhere, every second | relays, on each trunk | About four of each region do. |

| Control in a region, kbps a relay | Before | After |
|---|---|---|
| 2 regions of 24 | 146 | 144 |
| 16 regions of 25 | 180 | 153 |

With 5,000 small meetings, a relay that served none of them held 1,876 entries, and its control rose from 305 to 488 kbps,
both ways together. Now it holds none, and stays at 291.

**Entries in a region with cuts.** Where two relays cannot hear each other, any third may have to pass an entry on or carry its
media. We drew rules for which third should be sent it, and each had a race between one relay dropping an entry and another
believing it sent. So a home that lacks a link to some relay of its part marks its entries, and those go to the whole region as all used to.
The mark is part of the version, so there is nothing to disagree about.

## At first, interest stayed flooded among gateways

To find a meeting's other regions, interest in it went towards all of them, so a gateway held a record for most meetings of the
cluster: 3,858 of 5,000. The alternative is a directory sharded by meeting. We did not build it, for these reasons, computed on `global.yaml`'s trunks:

- A flood crosses 15 trunks, once, when a region begins to serve a meeting. The way to a hashed region crosses 2.8 on average. So
  gateways would still pay for other people's meetings, at a fifth of the price.
- The first client in a region, and a sender that fails over to one, would wait a round trip to that region: 160 ms on average and 358 at worst.
- That region would be a second thing whose loss must be survived within 3 s.

A record cost no traffic and no periodic work. What it did cost was a takeover, when all of them crossed the new link in order,
ahead of the few messages that bring media back. On three regions with 5,000 meetings, where the picture is back in 667 ms with none:

| | No picture, ms |
|---|---|
| All statements at once | 1,933 |
| Idle ones limited to half the window, and a lost link's interest kept for 5 s; a region's own meetings skip the limit | 1,067 to 1,142 |
| Those wait too, in a queue of their own | 833: one lost packet among the 14 ahead costs a round trip |
| Only 16 idle ones in a new link's first two round trips | 2,400, by a bug |
| Entries kept for as long as they have been asked for | under 750, the limit of the test |

The bug: a route flickered, a gateway dropped its entries, and its withdrawal waited in the queue until the route was back. So
it was never sent, and the neighbour had no reason to send the entries again.

## A search replaced the flood

The flood is needed only to find the other regions. So it now ends when they have answered, and the queues above are gone.

| With 5,000 meetings on 400 relays | Flood | Search |
|---|---|---|
| Meetings that a gateway knows of | 3,858 | 372 |
| Its control in the 6 s after a crash, kbps (566 with no small meeting) | 984 | 623 |

The danger is a meeting that stays split for good, which the flood could never cause. We built two kinds of search:

| A search ends | Control for a meeting that begins and ends, at a gateway that it passes | Splits for good |
|---|---|---|
| After 3 s with no change of routes. A relay that has lacked most of the cluster searches again. | 680 B | In two directed tests |
| **For each region when it answers.** A relay that has lacked most of its region searches again. | 1,186 B | In none |

The first kind passed its 40 random runs of faults, and 3,999 of 4,000 simulator seeds. Both holes were found by reading it:

- A question that waits behind other messages for over 3 s is lost if the gateway that holds it then crashes.
- We had assumed that two relays which each reach most of the cluster reach each other. They do not if the way leads through both parts of a split region.

Answers need no majority of the cluster, so a region that is cut off does not search again for its old meetings. The price is a region with half
of its relays down, which cannot answer. Searches towards it stay open, and nothing paces their statements at a takeover.

**A sender in a new region** is listed a round trip later than with the flood, since nobody has asked that region yet. For one that resumes, that round trip
would count against 3 s. We first had every relay search whenever a sender lost its home, but a sender can move before anybody has missed that. Now its
entry goes with the question. Doing so for every new source would send each gateway the entries of every meeting.

| Mean over seeds 210,001 to 211,500 of each run's p50, and of its worst, ms | Flood | Search |
|---|---|---|
| Join | 127, 341 | 127, 339 |
| Resume on surviving relays | 798, 1,215 | 795, 1,204 |
| Resume when displaced | 677, 1,030 | 678, 1,030 |

Other packets also made seed 7383 fail, by an older fault: a need for a keyframe that went ahead of its demand was dropped, and then silenced the next as a repeat.
Seed 60812 showed another: a relay that dropped a speaker whose home was out of reach did not look at the claims that it still held, and its clients had no floor for 3 s.
Over seeds 200,001 to 208,000, 15 failed with the flood and 13 with the search.

## The webhook book

Any change had the whole book, 1.2 MB with 5,000 meetings, marshalled for each of two deputies. An event's id is a hash of all before it, so one id says what a
deputy has, and it is sent only the events since: 540 B for two. `BenchmarkBook` went from 21 ms (78 on a fuller machine) to 1.3, and now includes a deputy's work.

The independent check also found ends reported for senders that had only moved. In one case the reporter was cut off while it waited 2 s for a deputy, and went on with two relays' answers.
In the other a paused relay stretched one look beyond the 2 s of grace. So a look now needs answers from a majority, and an end needs two looks. We read both causes from the records, and reproduced them only in unit tests.

The larger cost is left. The reporter reads 3.4 MB of answers each second, which took 68 ms on a busy machine. That is off the loops that forward.

## On one machine, waking is the cost

A relay with 13 attendees used 95 thousandths of a core on an idle machine, in 1,350 wakes a second. 400 such relays have
about 45 each. Starved relays then lost links, and each lost link made work that lost more: 47,584 in one run.

| Change | Relays' cores | Result, one run each |
|---|---|---|
| None | 17, all that they had | 3,198 joins never answered |
| Loops wake together every 8 ms, two threads | 19.9 | About 1,800 links lost. The lab's one loop for 480 senders ran 560 ms late. |
| Every 16 ms, one thread, a loop for each 100 senders, cheaper handling of a lost link | 14.4 | None lost. Void by the crowd's lag. |
| The beat only for light relays that are starved, as it is now | 14.8 | Void by the shaper's lag, 7.1 ms at p99 |
| 16 shaper loops instead of 8 | 15.5 | 3.8 ms, valid. A speaker's keyframe for 24 relays is thousands of packets in one loop. |
| Gateways kept on the beat too | 15.6 | A switch's transit rose from 185 to 283 ms. Not kept. |

We also tried real-time priority for the shaper and saw no gain, but the lab had reset it before the run began, so that proves nothing.

**A new link held its load back.** `base_last` kept breaking in the second after a gateway's crash, and we first blamed the
queue of statements. A trace showed the new link paced at 1 to 3 Mbps for 300 to 900 ms while it measured the trunk, under 60 Mbps
of demand. From a starved gateway the trains also read as 5 to 25 Mbps. A link now inherits from its predecessor that the trunk is wide.

That did not end the breaches. In the next trace each new gateway went 200 to 300 ms between two turns, just when all demand
and replays came. The lease, the election and two round trips have by then used most of the second that the audit allows.

| Whole runs of `global.yaml --audience 0.05` | Lab | Violations |
|---|---|---|
| 8 shaper loops | void | 14 of `base_last` |
| 16 loops | void: one loop stalled for 396 ms | none |
| The audit copies a loop's sightings outside its lock | valid | 1 of `base_last` |
| A wide trunk is inherited, and gateways stay on the beat | valid | 1, after relays had stalled for a lease |
| Gateways leave the beat. Kept. | valid | 1 |
| Relays get time slices of 20 ms. Not kept. | void: the shaper's p99 rose to 12 ms | 1 |
| A gateway keeps the far side's entries through a takeover. Not kept: in the simulator, gaps on trunks were 623 ms with it and 620 without. | valid | 2, and 110 of `resume_3s`, up to 3.7 s. The new gateway lost links a second later. |

Sending a new link's messages twice was tried in one short run with three crashes, which broke `base_last` twice and `resume_3s` 29 times. It was not kept.

## Sharing the machine

With [two round trips taken out of a takeover](takeover-replay.md#two-round-trips-that-a-takeover-wasted), three runs broke nothing, but all were void. The shaper and the senders had
priority over the crowd's seven pinned workers, and the kernel put them on those cores, which were the idlest. Each row is seeds 1, 2 and 3 on a machine that ran
nothing else. Lags are p99 in ms, and the limits are 5 for the shaper, 25 for requests and 120 for feedback.

| Lab | Core-seconds withheld | Shaper | Requests | Feedback | Valid | Violations |
|---|---|---|---|---|---|---|
| As it was, at `701dc2e` | 87, 2, 1 | 14, 5.2, 4.6 | over 25 in the last two | | none | 6, 0, 0 |
| The same, at `ded0b5f` | 6, 6, 1 | 5.2, 4.8, 5.2 | 36, 39, 29 | | none | 0, 0, 0 |
| Shaper and senders kept off the crowd's cores (`afc6a4c`) | 115, 3, 1 | 63, 77, 15 | 136, 51, 13 | | none | 34,109, 2,684, 288 |
| The crowd has their priority | 61, 2, 1 | 12, 6.4, 7.5 | 11, 8, 9 | | none | 39, 0, 0 |
| The shaper's loops in real time | 280, 4, 99 | 9.8, 1.1, 3.4 | 1,272, 83, 63 | 1,140, 397, 511 | none | 39,582, 0, 11,178 |
| Both | 55, 3, 12 | 1.4, 1.1, 1.1 | 8, 7, 9 | 144, 175, 172 | none | 0, 0, 0 |
| Both, and 8 cores for the crowd | 205, 19, 3 | 3.8, 1.1, 1.1 | 15, 7, 6 | 58, 135, 150 | none | 14,541, 4, 0 |
| **Both, and 9 cores** | 12, 15, 1 | 1.3, 1.2, 1.0 | 5, 5, 4 | 73, 76, 59 | seeds 1 and 3 | 5, 14, 0 |

The last was chosen because only it gives valid runs, though the relays do better with the two cores that it takes from them. The work needs about 27.5 of the 32 cores
on average, so no split has a margin. The thousands are collapses, in which relays took 18 to 20 cores instead of 16. Two of the third row's also broke `acks_survive` and
`ordered_once`, before [a moved client's relay asked the source's home](asking-the-home.md); the three collapses after that change broke neither. One of those broke `one_copy` 8 times.

## What a takeover does

We expected a burst of control work, and profiled five takeovers of real gateways, with 62 relays and 182 senders. There was none. The new gateway went from 4 ms of
CPU in each 50 to about 15, which is the price of being a gateway, with a peak of 29 in the one whose turns we read. Its longest turn there was 10 ms.
Of all five's CPU, system calls were 34%, making parity 13%, and routes and elections 3%. So a stall of 200 ms is a wait for a core.

Control work does matter once a starved machine is losing links. In a void run of 400 relays beside other work, 40% of the sampled CPU was `Mesh.spread`, which
looked up every pair of record and neighbour in a map at each change. It now uses a slice. In `BenchmarkGatewayCrash` a crash and restart add 1.2 s of work
over 400 relays, where they added 1.9, one run each.

## When it no longer started

After [one schedule](one-schedule.md) and [the key exchange](link-handshake.md#forward-secrecy), `global.yaml --audience 0.05` did not come up within a minute, where `1f9a429` took 6 s. Nobody had run it in between.
Starved relays lost links, and new links starved them: 4 of 19 cores went to key exchanges, and the shaper carried 1.3 million packets a second.

| Attempt | Result | Kept |
|---|---|---|
| Ignore a hello that has lain in the socket for 100 ms | We took the key exchange for the cause. It still did not start, and side by side 100 relays on 3 cores lost 8,828, 104 and 538 links with it, and 7,852, 96 and 35 without. | No |
| No huge pages; the shaper's priority from the start | Neither started within 24 s. | The priority |
| Each core starts one relay a second | Up in 20 s, with 40 links lost | Yes |
| Five curve operations for a link instead of ten | Not measured alone | Yes |
| Only a few relays of a region ask the whole cluster for rulings | 498 datagrams a second from a starting region, for 12,300 | Yes |
| A loop's tick grows with its wait for a core | See below | Yes |

One schedule had also removed the slow beat of a starved relay. It is back as a rule of the loop itself, which needs no guess at why the machine is full. On a quarter of the scenario,
with 100 relays on 8 cores and one crash, the fixed tick collapsed with 10,662 violations. Ticks of up to 12, 16 and 24 ms each gave a valid run with none, on 3.6, 3.7 and 3.6 cores of relays.
Twelve is what a packed relay has anyway, so the all-hands is not touched.

That quarter, with both crashes, was then valid and unbroken on seeds 1 to 3. **The whole still does not fit 32 cores.** The quarter takes 6.2 of 8 cores, but the whole takes 30 and not 25: a full machine's threads are slower.

| `global.yaml --audience 0.05` at `592dc5c` | Core-seconds withheld | Relays and lab before the end, cores | Result |
|---|---|---|---|
| Seeds 1, 2 and 3 | 24, 15, 3 | 18.1 + 12.0, 18.1 + 12.4, 17.9 + 11.6 | Collapsed at 5, 5 and 30 s, when the 200 small meetings change speaker together. We stopped them. |
| Ticks of up to 48 ms, and 8 cores for the crowd | 31 | 16.3 + 12.1 | Collapsed as the joins ended |
| Ticks of up to 100 ms, and 7 cores | 27 | 15.9 + 11.9 | No collapse, but void by feedback's lag, with 33 of `base_last`, 2 of `resume_3s` and 1 of `explicit_refusal` |

The last is the only thing that has ever damped a collapse. It is one run, and such a tick would also hit a relay under a quota, so it is not kept.
With a third of the attendees the relays already take 15 cores and the lab 10. So the bound is the 400 relays, the 480 senders and the shaper's 5 cores, and not the audience.

A relay with no clients in a region of 25 still takes 0.023 cores on a machine that has room, nearly all to wake for 240 heartbeats a second.

## Left

- A second level of fan-out. One gateway sends to 24 relays with a fifth of a core, so nothing asks for it.
- Slower heartbeats on idle links. They are most of the control traffic, but a relay leaves its part only when every link to it has died, and elections count on that.
- The webhook reporter's questions and the rulings, which are still of the whole cluster.
- On a machine this full, other work can stall a relay for a lease. In one short run that led to a collapse that did not end, and
  `ordered_once` broke 189 times in it. That run was void. The breach was not traced, but [a cause that fits it](asking-the-home.md) is fixed. Nothing damps a collapse.

The scale page of the manual has the simulator at `44f6b41` and the relays of `237de09`. The run with three Chromiums in the all-hands was of `39f32bf`.

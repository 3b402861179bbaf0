# Shedding for CPU

## The problem

A relay that got less CPU than it needed went on trying to send everything. Every picture froze, heartbeats came late, and clients
moved to neighbours that were as short. With three relays of 250 attendees, the stage played for 0.52 of the time at 80% of the CPU that they had used, and for 0.17 at 50%.

There were three separate mechanisms for a busy machine (a lull for saves, a pressure flag, a rule for overdue visits), and none made the relay send less.

## The choice

CPU is one more link. Its queue is the lateness of visits, which covers the relay's own load, quotas, neighbours and hypervisors alike.
Reading `cpu.stat` or steal time would cover one cause each. `internal/edge/shedding` turns lateness into a step on a ladder, and the three mechanisms are deleted.

| The stage's share, three relays of 250 | At 80% | At 50% | At 25% |
|---|---|---|---|
| Before | 0.52 | 0.17 | |
| With the ladder | 0.985 | 0.85 to 0.88 | Nothing is served |
| Target | 0.98 | 0.93 | |

These are single runs on noisy machines, before the patience below was added. At 50% the relays can still collapse, most of all with a crash on top.

A quota cannot be seen until it is hit, so the way back up is a probe that spins for 0.2 s. That is ugly: on a shared machine it takes CPU from neighbours who are short too.
Stepping up to see, instead, costs every viewer a keyframe and a freeze at each wrong try.

## Wrong guesses

- **Holds counted from a frame's arrival.** Under a quota the frame itself is read late, so the two waits added up and doubled the gaps between visits. They now count from the last visit.
- **Helping late visits.** The rules that gave a late visit special treatment cost CPU exactly when there was none, and fed the collapse. So did a goroutine for each signalling connection.
- **A probe's mean is the quota.** A span can hold one more quota than it has periods, so probes read high and the relay went up and down. The time in which it was stopped now counts twice.
- **Need is CPU used.** The rush of handshakes at the start inflated it, and the relay then never believed that it had room.
- **Lateness means less CPU.** This one cost most. With 48 relays on one machine each change of speaker keeps everybody late for 200 to 400 ms. The first ladder took that for a quota:
  130 to 190 changes of step in 40 s, and over 1% of switches never showed the layer asked for, so the p99 was a miss where it had been 640 to 930 ms. Runs at a quarter of the size had not shown it.

| Full size, about 20 s, no faults, one run each | Changes of step | Switch p99, ms | Frozen share p99 |
|---|---|---|---|
| Never above step 1 | 0 | 754 | 0.169 |
| The same, with sound | 0 | Collapsed | 0.87 |
| 700 ms of patience | 6 | 930 | 0.097 |

So the ladder is needed, and must be slow to believe. A relay that still gets 65% of its usual CPU now waits 0.8 s, and false alarms lengthen the wait.
Under a deep quota it reacts at once, as before. The price is a later reaction at 80%.

## The saving took the ladder's room

The lab's quota is a share of what a relay has been using. Once relays with 112 clients [always paired their visits and ticked slowly](one-schedule.md), step 1 had nothing left to give,
and half of the smaller figure no longer covered the fixed costs. That is our reading; it was not profiled. `short-of-cpu.yaml`, one run for each seed, each on its own machine:

| The stage's share | At 80% | At 50% |
|---|---|---|
| As kept, three seeds | 0.88 to 0.94 | 0.19 to 0.39 |
| Without that saving, four seeds | 0.94 to 0.96 | 0.45 to 0.89 |
| Costs of the steps scaled to the new base | 0.90 to 0.94 | 0.30 |
| The same, and no patience at 80% | 0.95 to 0.97 | 0.23 to 0.36 |
| Viewers given up from 70% of the usual CPU, in three variants | 0.88 to 0.94, and 0.39 in a void run | 0.10 to 0.40 |

Every run of every row broke a promise. We kept the saving, since the all-hands on one machine holds its promises with it. The collapse at 50% is an open fault.

## Not done

Real container quotas and stolen time were not measured; the lab stops and continues processes. The simulator's CPU model does not show the real collapse at 50%.
Where a hypervisor withheld 4 to 11 of the machine's 32 cores, the full-size all-hands collapsed with and without the ladder, and the lab was as starved as the relays.

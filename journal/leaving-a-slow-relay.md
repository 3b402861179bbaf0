# Leaving a slow relay

**Problem.** A dead relay was left at once. One on 35% of its CPU kept its trunk, its senders and half of its viewers, whose pictures stood for up to 6.6 s beside idle neighbours.
The milder fault did more harm than one of 10%, which looks like a death. The lab excused it, since a notice under a quota was enough. `scenarios/stragglers` shows it.

Each relay judged only itself, and a starved one takes seconds to say anything. A quota's stops were excused, and even tripled the lease. Placement waited 2 s, moved a sixteenth at a time, and left senders out.

## The design

**Shed when all are short, and leave when one is.**

- **One value.** `mesh/lag.go` measures how long link packets wait, and takes the load and the shedding step from the shards. With the votes on grey links that gives one `Health`, which every status carries.
  It replaces the judges of stutter and of socket delay. Placement's slow balancing by load stays.
- **Only the difference counts** (`mesh/rank.go`). A relay that lags is out after 100 ms if half of its region is well, after 400 ms if half keeps up, and after 800 ms if anybody does. Otherwise it sheds.
- **Out is a rank.** It ends a second after the lag does. The relay is then `recovering`: it gets no newcomers while another is well, but takes a sicker neighbour's clients.
- **Neighbours act for it.** One that keeps up calls the clients of a relay that lags, or has been silent for 250 ms, by a `move` on their spares. A silent gateway's heir takes its trunks after 400 ms, though a shortage has tripled the lease.
- **The client is the second witness.** It pings its home, and follows only if the pong is 40 ms late. So the two sides of a partition do not swap their clients, and one short pause moves nobody. That needs no vote, and works in a region of two.
- **The old connection plays** until the new one is up. The client then gives its own marks. One that has none asks the old relay, as in a drain.

## Figures

Frozen seconds on real processes, by `trunkline lab run scenarios/stragglers/NAME.yaml`, on five cores of a shared virtual machine. Each figure is one valid run, and none broke a promise.

| Victim | 35% | 20% | 10% | Stutter | Grey | Worst at 0e3df26c: short of CPU; grey | Aim |
|---|---|---|---|---|---|---|---|
| A plain relay | 0.7, 1.4 | 1.4 | 1.5 | 1.0 | 1.4 | 10; 2.7 | 1; 1.5 |
| The speaker's home | 1.1 | not run | 2.0 | 1.8 | 2.4 | 11; 4.8 | 2; 2.5 |
| A gateway | 2.8 | 3.4 | 4.1 | 3.6 | 5.9 | 24; 7.3 | 3; 4 |

A plain relay and a gateway miss the aim. A gateway's trunk moves after 0.3 to 0.7 s, or 1.3 s when it is grey, and all its streams then need keyframes. With all relays at 50%, none went out.
A Chromium whose relay ran for a millisecond in each 95 or 290 left it in 0.3 to 0.5 s, and its longest gap was 227 to 567 ms, in five runs.

## What failed

| Tried | Result |
|---|---|
| Any time on the run queue marks a crowded machine | The kernel adds it up over threads. On five cores every relay was crowded all the time, and 9.3 frozen seconds stayed. Now only a stall that the wait explains counts. |
| A stall, or a suspected quota, bars a judge for a second | On a host that withheld CPU, few neighbours could judge: 2.5 to 7.5 frozen seconds for a plain relay. Now a stall counts for three periods of a quota. |
| No memory at all | With all relays at 80% they lag in turns, and clients moved in three seeds of four. A relay that was behind lately, or is near its limit, now makes the vote longer. None moved in ten seeds. |
| Lag as the only evidence | A relay that stops every tile keeps up, and so was never out: `resume_3s` broke in two seeds of four with three relays of four sick. Stopping pictures now counts as lag. |
| Out for as long as trees go round it | In a region of two, sickness that came back found the other relay still out, and tiles stood for 4 s. |
| A sick gateway retires its link, as in a drain, and does not close it | No gain at 10%, 20% or when grey, and `one_link` broke in three scenarios of six. |
| Trunks move after 250 ms of silence too | One stop of 280 ms cost a gateway its trunk, which `TestAGatewayThatIsOftenStoppedKeepsItsTrunk` forbids. Simulated throttles gave the same frozen seconds at 400 ms. The real runs above were made at 250. |
| No overlap, or none for clients without marks | No difference beyond the noise, in 36 real runs. |

We expected the overlap to matter most. It is the keyframe: a client with no marks that comes just after the first wave waits a second for the gate.

## A machine that lacks cores

A wait for a core was never lag, since on one machine a move frees nothing. So on [real hosts](runs-on-many-hosts.md#what-was-traced) a starved machine kept its trunks for 14 s, beside two that were well.

To reproduce it, three of a region's nine relays, with the gateway among them, shared one core with 40 or 80 busy loops for 10 s.

| | Runs | The trunk left after | Frozen seconds | Violations |
|---|---|---|---|---|
| Before, 40 loops | 1 | Never | 37 | 0 |
| After, 40 loops | 2 | 0.7 and 1.0 s | 3.9 and 5.6 | 0 |
| Before, 80 loops | 1 | 0.5 s, since the gateway fell silent | 8.4 | 76 |
| After, 80 loops | 1 | 2.2 s | 19 | 0 |

`mesh/machine.go` has the rules. A relay that waits have put 400 ms behind is *swamped*, and a neighbour that has not waited for 3 s shows that other cores exist.

| Tried or weighed | Result |
|---|---|
| Naming the machine by its boot id | Not built. Clones of one snapshot can share an id, and relays on separate cores of one machine always do. |
| Only the swamped relay yields | Its idle standby on the same machine gets the trunk, as on the real hosts. So relays that wait much take none. |
| Every relay that has waited once yields, beside a swamped one | Well relays wait once in the rush of clients. The trunk changed hands three times in half a second. |
| Standbys and gateway yield after the same vote | The trunk passed through a sick standby. Standbys now yield at once. |
| Clients leave for any relay that keeps up | Not built. A relay that has just restarted on the same machine keeps up, and would get [the whole rush](bug-an-empty-relay-gets-the-whole-rush.md). |

With twelve relays on one core, one trunk moved in the first of two runs, which also broke promises at its crash, on a host that withheld three times as much as in the run before the change.
A gateway must now still be behind when its vote ends, and no trunk moved in the second run.

The next run on real hosts showed two faults of these rules. The table is from before their fixes.

- **Relays that only kept off trunks counted as sick,** since they said `draining`. A throttled relay took six of them for its like, and called its clients back for 2 s. The status now tells the two apart.
- **The rush of one relay's clients swamped the next,** which sent them on. Clients now leave only a relay that is 1.2 s behind. With 40 loops that cost nothing, at 5.5 frozen seconds.
  With 80, the well relays were short too, the clients stayed, and 55 requests were refused or unanswered. Each is one run.

## Neighbours that had waited

A throttled relay stopped its tiles, and kept their viewers for over 3 s. Its neighbours were at 8% load, but had waited for cores during the joins, and counted as crowded for 6 s more.
Only a quota makes a relay stop pictures, so now such neighbours count for it, and they call its clients once it is out. On four cores two runs of three broke `resume_3s` before, and none of six after.
One viewer of a run on three cores was still 3.5 s late, and thirteen more runs did not show it again.

With all relays at 50% on cores that other programs used too, relays went out and promises broke in three runs of four before these changes, and in four of five after.
Most went out for stutters, since a contended relay does not excuse a quota's stops. One went out for lag alone, which this rule may have caused. **That is not fixed.**

## Refusals and late totals on a starved machine

All three relays of a region shared a core with 100 busy loops for 10 s, in two runs. All 548 breaches of `acks_survive` were refusals as `no_quorum`, with most of the cell starved, and none was a wrong answer.
Chat and captions were up to 11 s late, where 5 s are allowed, and every list and total was right at the end. So we take the totals that were one vote behind on real hosts for lateness. They did not show here.

## A relay that stayed empty

We blamed the time of recovery, which doubled at each fit of one sickness. It no longer does, but the cause was a count. A client's connection could close before the news came that it had resumed elsewhere.
That marked it as departing for good. The relay reported minus 17 attendees, which its neighbours read as 16 million.

## Limits

- A machine that lacks cores keeps its clients while it has over half of its region's relays. The others may only be idle on that same machine.
- An idle relay cannot feel its quota. If a whole region is throttled and one of its relays is idle, that one gets the clients and then sheds.
  Of 800 harsh simulated seeds 15 failed before, and 12 after, under the narrower excuse. Four of those are new, and the three that we read were of this kind.
  A relay that has found itself near its quota now counts as short. That took 300 harsh seeds from 9 failures to 5, and mended 5042, 5088 and 5161.
- Harsh seed 8800348, a gateway with short stops, is now a regression. An earlier form of this change still failed it on some other seed.
- `stay`, `prefer` and `fallback` are still messages of their own, and each client still ranks relays: [here is why](waits-for-the-gate.md#not-built).

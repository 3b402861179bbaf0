# The manual's figures of earlier releases

These stood in [the manual](../docs/figures.md) until it kept one figure for each claim. They are of releases up to 0.12.0, and many are single runs.
Times are in ms, and **bold** marks a missed target. Unless a section says otherwise, the command was `trunkline lab run scenarios/NAME.yaml --seed N`, on a shared 32-core AMD EPYC virtual machine.
[The all-hands itself](fifteenth-runs.md) has a page of its own.

## Other all-hands

Both have sound, and ran once. `harborline-large` has two relays a region.
`harborline-show` adds questions, polls, chat, captions, a recording and a partition, at `--audience 0.5`.

| | Target | Large, seed 201 | Show, seed 701 |
|---|---|---|---|
| Violations | 0 | **1** of `resume_3s` | 0 |
| Switch excess p50 / p99 | 200 at p99 | 168 / **507** | 73 / 187 |
| Asked-layer share | 0.995 | **0.976** | **0.991** |
| Worst resume | 2,000 | **3,135** | **2,612** |
| Relays' cores | | 12.8 | 9.4 |
| Largest relay, MB | | 494 | 124 |

In the show, 99% of chat lines and captions came within 934 ms, for a target of 1 s. The recording lacked nothing, and was ready 2.1 s after the stop.
In [one comparison](activity.md#fewer-wakes), the audience's activity added **12%** to the relays' CPU, for a target of 10%.

These ran once each on seed 202, cut to 20 s with no faults, and broke no promise. Targets are in brackets.

| | Switch excess p50 / p99 | Asked-layer share | Relays' cores |
|---|---|---|---|
| `harborline-sound` | 212 / **1.8% missed** (200) | **0.950** (0.995) | 14.0 |
| The same at `--audience 0.5` | 82 / 253 | 0.998 | **9.4** (6.3) |
| `harborline` at 0.5 | **68 / 162** (55 / 100) | 0.9996 | 7.8 |

## Against LiveKit

```sh
GOEXPERIMENT=simd go build -o /tmp/trunkline ./cmd/trunkline
cd bench/peers
go run . -trunkline /tmp/trunkline -livekit /path/to/livekit-server
```

Each server in turn gets two threads, and the same 9 senders and 100 attendees: stock pion clients, with no sound. Each attendee takes one picture at 1.5 Mbps and eight at 150 kbps.
The command fails unless every packet arrives intact. Delay runs from capture to arrival, keyframes apart. A switch ends with the first keyframe, which senders take 50 ms to make.

These are medians of three alternating rounds on 8 cores. Lab runs used the other cores during most of them.

| Server | Attendees a core | Peak MB | Stage delay p50 / p99 | Tile delay p50 / p99 | Switch p50 / p99 |
|---|---|---|---|---|---|
| Trunkline | 805 | 75 | 19 / 48 | 41 / 72 | 82 / 98 |
| LiveKit 1.13.11 | 108 | 538 | 4.4 / 11 | 2.0 / 5.8 | 200 / 234 |

That is **7.4 times** the attendees, for a target of 10. Trunkline buys part of its lead with delay: it holds packets back so that one send carries many.
LiveKit is built from its release's source. It has a port for each client, ICE-lite, hidden attendees and its send-side estimator.

## In a browser

[`bench/browsers`](../bench/browsers/doc.go) times switches, joins and slides in Chromium. [The journal](what-browsers-get.md) has its figures.

## One relay

In `one-relay`, 250 attendees each watch the speaker and eight tiles, which take 2.7 Mbps. Headers, padding and repair add 19%.
`--no-gro` makes clients receive each packet by itself, as browsers do. These are medians of three seeds, side by side on ten cores each.

| | Cores | Attendees a core | MB | Switch excess p99 | Stage delay excess p99 |
|---|---|---|---|---|---|
| `one-relay` | 0.20 | 1,223 | 84 | 56 | 160 |
| With `--no-gro` | 0.31 | 809 | 85 | 104 | 186 |

`big-relay` has 5,000 attendees and sound. On seed 206 it used 4.0 cores and 452 MB. At p99, switch excess was 99 ms, ack excess 137 and frozen share 0.0007, for targets of 120, 150 and 0.003.
Five other runs were void: the machine's host withheld a sixth or more of its CPU, and **the relay refused 11 to 78% of the joins**.

## Large clusters

This is `global-sound.yaml` at `--audience` 0.25, 0.5 and 1: one meeting across 16 regions, 200 small ones, sound and two crashes.
Each [virtual machine](../docs/hosts.md) has three relays and 8 shared AMD EPYC cores, whose speed varies. One more audits. Each column is one run.

| In one meeting | Target | 25,000 | 50,000 | 100,000 |
|---|---|---|---|---|
| Relays | | 81 | 150 | 285 |
| Run | valid | valid | valid | **void** |
| Violations | 0 | 0 | 0 | **2,809** |
| Switch excess p50, ms | | 85 | 93 | 123 |
| Switch excess p99, ms | 150 | **732** | **305** | **1.1% missed** |
| Asked-layer share | 0.99 | 0.995 | 0.999 | **0.980** |
| Worst resume after a crash, ms | 2,000 | 1,615 | 1,718 | 1,878 |
| Attendees a core | | 885 | 933 | 971 |
| Control on a trunk, worst second, Mbps | 2 | Not measured | Not measured | Not measured |

At 100,000, 98% of the violations were on one machine that briefly lost six of its cores. An earlier run of 50,000 was void too, with 415. [The journal](runs-on-many-hosts.md#the-climb-to-100000) has both.

`global-bad-day.yaml` adds zones, 300 offices, activity, a recording, throttles and a silent zone. It ran with `--audience 0.25 --relays 0.25`, and `harborline-sound` with `lan: {real: true}`, once each at this release. [Seven earlier runs](runs-on-many-hosts.md#the-runs-of-the-bad-day) include worse ones.

| | Target | Bad day, 25,000 | `harborline-sound` |
|---|---|---|---|
| Machines | | 27 | 14 |
| Run | valid | **void** | valid |
| Violations | 0 | **10** | 0 |
| Switch excess p50 / p99, ms | 150 and 110 at p99 | 98 / **390** | 76 / **131** |
| The same in the whole run, p99 | 300 | 225 | 170 |
| Stage share; asked-layer share | 0.995; 0.99 | **0.993**; 1.000 | 0.998; 0.999 |
| Worst resume; join excess p99, ms | 2,000 | 1,877; 295 | 1,631; 586 |
| Attendees a core | 1,300 | **728** | **777** |
| Control on a trunk, worst second, Mbps | 2 | **3.7** | 1.6 |

## Outages

`trunkline lab matrix scenarios/faults`, run five scenarios at a time on three cores each, held in all 49.

In [one scenario](twelfth-runs.md#the-show-outages-and-offices) the all-hands has sound and three zones. A relay crashes, a gateway turns lossy, a zone and then the largest region go silent, and relays join and leave.
One run at `--audience 0.4`, on seed 913, broke `resume_3s` **10** times and `explicit_refusal` **9** times, as the region went silent.

The rest are files of `scenarios/outages`, [on 5 to 16 cores](tickets-that-follow.md#large-outages-on-real-processes), some of them busy.

| Scenario | Figure | Target | Measured | Runs |
|---|---|---|---|---|
| `zone-silent` | Worst resume, s | 2 | **2.2 to 2.5** | 5 |
| `large-region-silent` | The same | 2 | 1.6, **2.8** | 2 |
| `half-dead-redial-storm` | The same | 3 | 1.6, 2.2 | 2 |
| `power-cut`, which lost no session | The same | 3 | **4.0, 4.8**; void: 2.3, **4.5** | 4 |
| `region-into-full` | The same | 3 | **3.3** | 1 |
| `region-stays-abroad` | Viewers who go home | 99% | All | 1 |
| `lossy-trunk` | Overhead at 20% loss | 1.8 | 1.59 | 1 |
| [`in-and-out`](joining-and-leaving.md#clients-that-move-twice) at 0.7: 6 relays to 20 and back, ten times | Longest gap, ms | 500 | 387 | 1 |

## Offices

`office-relays` has 3,800 attendees, at home and in 46 offices. Three relays crash, and a line is squeezed.
On seed 201 it broke `base_last` **twice**, while an office with no relay was joining. The worst office had a stage share of **0.946** and lost 0.8% of its sound, for targets of 0.95 and 2%.
An office relay's line carried at most **1.32** times one copy, for a target of 1.25. The largest relay had 91 MB.

In `shared-line`, 80 viewers share a line with no relay. These are [three seeds](transient-queues.md#where-it-stands) in [the simulator](../docs/lab.md#the-simulator).

| Line | Stage share | Sound lost | Line used |
|---|---|---|---|
| 40 Mbps, with a queue of 50 or 300 ms | 0.998 to 1 | 0 | 91% |
| The same with a policer | 0.994 to 1 | Up to 0.3% | 90% |
| 20 Mbps | 0.64 to 0.71 | Up to 0.3% | 95% |

Beside a CUBIC download on 40 Mbps, the stage share was **0.72** over 12 seeds.

## Wi-Fi and mobile lines

`ordinary-lines` has 1,100 attendees. Three seeds ran side by side on 8 cores each, and broke no promise.

| Figure | Target | Median | Worst |
|---|---|---|---|
| Switch excess p99 | 300 | **1.2% missed** | **1.4% missed** |
| The same at any layer | | 238 | 302 |
| Frozen share p99 | 1% | **1.4%** | **1.4%** |
| Frozen share p50, on lines too thin for their view | 1.2% | **2.8%** | **2.9%** |
| Time in which those lines play some layer | 99% | **98.5%** | **98.5%** |
| Speech lost | 1% | 0.8% | **1.1%** |

Frozen shares count gaps between decodable frames, and a browser's [playout delay](../docs/browser.md#playout-delay) hides most of those.

## Short of CPU

In `short-of-cpu`, relays are held to 80% and then 50% of their CPU, one keeps being paused, and a throttled one takes in a dead neighbour's viewers.
Seed 203, on 8 cores, broke no promise. The stage played for **0.973**, **0.903**, 0.985 and 0.961 of those four events, for targets of 0.98, 0.93, 0.85 and 0.95.
Two runs whose host withheld half of the CPU were void, with **over 10,000 violations** each.

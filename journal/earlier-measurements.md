# Earlier measurements

These tables stood in the manual until it kept only figures of today's product, on [one page](../docs/figures.md). They are of earlier
builds, of void runs, or more detailed than a reader needs. They stay here as they were written, so "today" in them means their own day.

## The machines of the runs on many hosts

The figures below are from 8-core AMD EPYC virtual machines, joined by tunnels with a round trip of 1 to 3 ms. Their hypervisors were shared, and stole
from nothing to over 40% of a machine's time, differently in each run. Their speed varies too. [The journal](runs-on-many-hosts.md) has every run.

## The all-hands on 15 hosts

```sh
trunkline lab run scenarios/harborline.yaml --seed 1 --hosts $HOSTS --index $N --record $N.rec   # on 15 hosts
```

**These figures are of an earlier release.** Today's has run only on 11 hosts, where its three runs were void, with a p99 of 580 ms or worse, and each broke a promise.
[The journal](one-schedule.md#on-11-hosts) has them.

Full size: 12,000 attendees and 48 relays on 14 hosts, and one more that audits. Of five seeds, **two were valid**. The shaper's lag made three void.
An earlier build, on other machines, was valid in all five. No promise broke in any of the ten.

| | Target | Valid: seeds 4, 5 | All five, three **void**: median / worst | Earlier build, all valid: median / worst |
|---|---|---|---|---|
| Violations | 0 | 0, 0 | 0 / 0 | 0 / 0 |
| Switch excess p99, ms | 150 | 128, 141 | 128 / 141 | 108 / 463 |
| Switch excess p50, ms |  | 76, 73 | 73 / 76 | 64 / 66 |
| Switches missed |  | 0, 0 | 0 / 0 | 0 / 0 |
| Frozen share p99 | 0.005 | 0.0027, 0.0023 | 0.0023 / 0.0027 | 0.0011 / 0.0017 |
| Frozen share p50, other last miles | 0.03 | 0.0110, 0.0101 | 0.0103 / 0.0110 | 0.0095 / 0.0102 |
| Stage delay excess p99, ms | 150 | 76, 94 | 80 / 94 | 66 / 88 |
| Tile delay excess p99, ms | 250 | 142, 134 | 140 / 142 | 131 / 136 |
| Join excess p50, ms | 300 | 108, 110 | 109 / 110 | 107 / 109 |
| Ack excess p99, ms | 50 | 129, 95 | 122 / 129 | 49 / 57 |
| Squeeze recovery p99, ms | 5,000 | 1,400, 1,564 | 1,416 / 1,564 | 1,968 / 2,004 |
| Resume p50, surviving relays, ms | 1,000 | 636, 816 | 700 / 816 | 738 / 834 |
| Worst resume, surviving relays, ms | 2,000 | 1,888, 1,662 | 1,758 / 1,888 | 1,577 / 1,797 |
| Worst resume, displaced attendees, ms | 2,500 | 1,761, 1,820 | 1,820 / 1,841 | 1,709 / 1,845 |
| Trunk overhead | 1.25 | 1.187, 1.187 | 1.187 / 1.187 | 1.187 / 1.188 |
| Unneeded share of trunk media | 0.10 | 0.011, 0.011 | 0.011 / 0.011 | 0.011 / 0.011 |
| Trunk copies while trees are rebuilt | 0 | 0, 0 | 0 / 0 | 0 / 0 |
| Client overhead | 1.15 | 1.086, 1.086 | 1.086 / 1.086 | 1.085 / 1.086 |
| A trunk's control in its worst second, kbps |  | 1,138, 1,355 | 1,168 / 1,355 | 1,174 / 1,349 |
| A sender's NACKs in its worst second |  | 0, 0 | 0 / 0 | 0 / 0 |
| Asked-layer share | 0.99 | 0.9994, 0.9995 | 0.9997 / 0.9994 | 0.9998 / 0.9997 |
| Relays' cores in all | 14 | 17.4, 17.1 | 17.2 / 17.6 | 13.6 / 13.7 |
| Attendees per core |  | 688, 703 | 697 / 680 | 881 / 874 |
| Largest relay, MB | 120 | 121, 167 | 121 / 167 | 117 / 168 |
| The shaper's lag p99, ms | 5 | 4.5, 4.4 | 5.3 / 5.8 | 3.0 / 3.8 |

- The difference in cores is the machines': side by side, the two builds take the same. [The journal](runs-on-many-hosts.md) names the builds.
- The measured relays delayed its saves where a hypervisor stole time; without that the ack's p99 was 54 and 68 ms on these machines. Today's relays do so
  only for a burst of other work, and have not run on several hosts.
- The earlier build's worst p99 is one switch, in whose first half second four regions froze behind a trunk with bursts of loss.
- `harborline-follow.yaml`, seed 1, has a target of 120 ms at p99. It gave 118 in a void run that broke nothing. The earlier build gave 109 in a valid run that broke `base_last` once.

## 400 relays on many hosts

```sh
trunkline lab run scenarios/global.yaml --hosts $HOSTS --index $N --record $N.rec   # on 101 hosts
```

**No run at full size was valid. The largest valid run has 10,600 attendees**, with `--audience 0.1`.

| Seed 1, one run each | Target | 10,600 on 16 hosts | 26,500 on 36 hosts, **void** | 106,000 on 100 hosts, **void** |
|---|---|---|---|---|
| The shaper's lag, p99 / worst, ms | 5 / 150 | 2.7 / 35 | 9.6 / 278 | 19 / 250 |
| Violations | 0 | 0 | 0 | 0 |
| Worst resume, ms | 3,000 | 1,827 | 1,986 | 2,137 |
| Switch excess p50 / p99, ms | p99: 200 | 152 / 440 | 106 / 211 | 90 / 248 |
| Switches missed | | 0 | 0 | 0 of 1,929,527 |
| Asked-layer share | 0.99 | 0.989 | 1.000 | 0.998 |
| Attendees per core | within 25% of the all-hands' | 312 | 482 | 942 |
| Clocks within, ms | 5 | 2.7 | 3.4 | 3.5 |

- A region's 25 relays and its crowd fill one host at about a tenth of the audience. There the relays were short of CPU, so that run's speed and cost figures do not count.
- With a region on several hosts, its packets cross the tunnels, and the shaper's lag was over its limit at every size, even with 5,300 attendees.
- In these runs displaced clients could go to any host of their region, which added to the tunnels' load.
- At full size the first host took 8.5 GB, and the records 99 MB.

## Faults of whole machines

Six relays on six machines, in two regions 30 ms apart with 1% loss, over their own UDP with an MTU of 1,500. A seventh ran this, which
makes 300 changes a second. Half of its clients resume with their token alone, and each resume must find the last acknowledged view.

```sh
trunkline load --config cluster.yaml --attendees 60 --senders 6 --tiles 2 --page-every 200ms --for 70s
```

| Faults, one run each | Changes acknowledged | Resumes checked | Violations |
|---|---|---|---|
| Power cut, losing unsynced writes: three single machines, then all six at once, three times | 17,778 | 235 | 0 |
| Five partitions of 5 s: a relay from relays, from everybody, one way in, one way out, and region from region | 19,221 | 51 | 0 |
| One and then two disks of each cell of three slowed to 10 operations a second or filled, each time followed by a power cut of all six | 16,618 | 97 | 0 |
| Two clocks stepped 10 minutes each way, with power cuts in between | 14,967 | 88 | 0 |
| As a control, a power cut of all six with a build that does not sync | 5,212 | 66 | 66 |

`load` does not know when faults happen, so `resume_3s` and the links were not checked.

## Control, cold start and fan-out

```sh
go test ./internal/lab/sim -run NONE -bench Scale -benchtime 1x -timeout 0   # about 10 minutes
```

These are from [the simulator](../docs/lab.md#the-simulator) of an earlier release, with the files in [`scenarios/scale`](../scenarios/scale): one meeting of 32 senders on some of
`global.yaml`'s regions. Relays start within 200 ms of each other. The busiest gateway crashes, and restarts 4 s later. No run broke a promise.

| Relays: regions × size | Attendees a relay | All ready, ms | Control until then, kB a relay | Control in a region, kbps a relay | On a trunk, kbps: mean, worst second | Frozen streams play again, ms: p50, max | Fan-out, Mbps |
|---|---|---|---|---|---|---|---|
| **More regions** | | | | | | | |
| 48: 2 × 24 | 2 | 460 | 135 | 144 | 149, 1,524 | 620, 1,187 | 73 |
| 100: 4 × 25 | 2 | 470 | 155 | 151 | 159, 1,650 | 640, 1,673 | 101 |
| 200: 8 × 25 | 2 | 640 | 235 | 158 | 156, 2,273 | 668, 1,727 | 106 |
| 400: 16 × 25 | 2 | 690 | 330 | 154 | 154, 3,343 | 1,180, 1,694 | 109 |
| **Smaller regions** | | | | | | | |
| 192: 16 × 12 | 2 | 700 | 100 | 74 | 148, 1,522 | 1,176, 1,677 | 50 |
| 96: 16 × 6 | 2 | 680 | 52 | 38 | 137, 875 | 806, 1,758 | 24 |
| 48: 16 × 3 | 2 | 720 | 38 | 19 | 125, 480 | 732, 1,507 | 10 |
| **More attendees** | | | | | | | |
| 48: 2 × 24 | 8 | 460 | 135 | 148 | 163, 1,548 | 1,140, 1,170 | 101 |
| 48: 2 × 24 | 32 | 460 | 135 | 150 | 168, 1,531 | 1,184, 1,186 | 124 |

- Control is what is sent, with IP and UDP headers, but for media, parity, probes and the saving of sessions. A trunk's is both ways
  together, and its worst second includes sessions. In a region most of it is heartbeats.
- Saving sessions took 6, 18 and 66 kbps a relay with 2, 8 and 32 attendees on each.
- Fan-out is the most media that one relay sends within its region in a second. A gateway sends each other relay one copy of each stream
  that it wants, so fan-out rises with the audience only until every relay wants every stream.

## CPU as the cluster grows

```sh
taskset -c 0-3 trunkline lab run scenarios/scale/48.yaml
```

Each size has one core for about 12 relays, and 8 attendees on each relay. The first three ran side by side.

| Relays | Cores for relays and lab | Cores a relay: mean, busiest | Largest relay, MB | Worst resume on surviving relays, ms | Run |
|---|---|---|---|---|---|
| 48 | 4 | 0.035, 0.056 | 76 | 1,415 | valid |
| 100 | 8 | 0.034, 0.061 | 49 | 1,893 | valid |
| 200 | 16 | 0.038, 0.075 | 51 | 1,688 | void: the crowd was 30 ms late at p99, where 25 are allowed |
| 400 | 32 | 0.033, 0.067 | 82 | 1,864 | void: 36 ms |

None broke a promise.

## 5,000 small meetings

```sh
go test ./internal/backbone/cascade -run NONE -bench Meetings -benchtime 1x -timeout 0
```

This runs the links, routes and directory of 400 relays in `global.yaml`'s shape, on virtual time. Each small meeting has a camera on three relays
of one region, and every tenth has one of those in the next region. They send no media. One other meeting plays in every region.

| Mean of the relays that | Entries held | Meetings known by name | Control sent and received, kbps |
|---|---|---|---|
| serve none | 0 → 0 | 1 → 345, those of its region | 291 → 291 |
| serve about 45 | 1 → 300 | 1 → 342 | 276 → 325 |
| are gateways | 14 → 205 | 1 → 372, those of its region and those that it carries | 362 → 407; 566 → 623 in the 6 s after one of them crashes |

Each cell is without the small meetings, and then with them. After that crash the other meeting is back everywhere in 583 ms without them, and 577 ms with them.
`TestOtherPeoplesMeetingsCostARelayNoEntryAndNoTraffic` holds the first row and the takeover, with 5,000 meetings on 11 relays.

## 400 relays on one machine

That is 400 relays, 201 meetings, 480 senders and 5,300 attendees, with two crashes.

```sh
go test ./internal/lab/sim -run TestFigures -scenario ../../scenarios/global.yaml -seeds 1 -audience 0.05 -reports DIR -timeout 0   # about 20 minutes, 14 GB
trunkline lab run scenarios/global.yaml --audience 0.05
```

| | Simulator | One machine: seed 1 | Seed 2, **void** | Seed 3 |
|---|---|---|---|---|
| Core-seconds that the hypervisor withheld | | 12 | 15 | 1 |
| Violations | 0 | **5 of `base_last`** | **3 of `base_last`, 11 of `resume_3s`** | 0 |
| Worst resume on surviving relays, ms | 1,761 | 2,139 | 4,331 | 2,703 |
| Switch excess p50, p99, ms | 54, 92 | 232, missed | 228, 1,428 | 202, 694 |
| Asked-layer share | 1.00 | 0.92 | 0.94 | 0.97 |
| Cores: relays, lab | | 15.9, 11.6 | 15.9, 11.6 | 15.7, 11.4 |

The real runs have the relays of an earlier release. Their machine ran nothing else, but is nearly full, so its speed figures do not count. A gateway there waits for a core about four times as long as it runs,
and stalls for some hundreds of milliseconds when many meetings change speaker at once. **One run of three was valid and kept every promise.** Seed 2 is void
because the shaper was once 238 ms late. [The journal](four-hundred-relays.md#sharing-the-machine) lists the runs.

## Browsers in the crowd

One void full-size run of an earlier release with `--browsers 3`. The three Chromiums gave 120 switches and 20 resumes.

| p50 / p99 | Synthetic clients | Chromium, frame arrived | Chromium, frame shown |
|---|---|---|---|
| Switch excess, ms | 207 / 852 | 211 / 698 | 313 / 736 |
| Frozen share | 0.052 / 0.174 | 0.067 / 0.081 | 0.030 / 0.039 |
| Resume on surviving relays, ms | 480 / 1,816 | 802 / 1,797 | 968 / 1,951 |
| Resume when displaced, ms | 802 / 2,044 | 844 / 1,954 | 854 / 1,974 |

Chromium's jitter buffer, decoding and display took 97 ms at p50.

## What a relay costs

Unless a section says otherwise, figures are from loopback on a 32-core AMD EPYC virtual machine, with Go 1.26. **The machine was shared**, at
load averages of 10 to 110. Compare only figures of one
table. CPU is user plus system time, and includes the kernel's delivery to the clients. Encryption, repair and
congestion feedback are always on. [The journal](cost-of-one-relay.md#other-runs) has the runs of earlier builds.

| Target | Measured | |
|---|---|---|
| 10 times LiveKit's attendees a core, and 7 times mediasoup's | 7.0 and 4.6 times | **missed** |
| 60% of a bare sender, receivers' GRO off | 61%, in one run | just met |
| The same with GRO on | 47% | **missed** |
| 100 MB for 250 attendees | 74 to 84 MB | met |
| No allocation for a forwarded packet | Tests in `internal/edge`, `internal/webrtc/srtp` and `internal/sys/udp` | met |
| 10 ms added to the stage at p99 | 16 to 17 ms, with pion's own delays at both ends. From 112 clients, frames wait up to 60 ms. | **missed** |
| 40 ms added to tiles at p99 | 68 ms with 100 attendees | **missed** |
| 5,000 attendees on 8 cores, at 80% of one core's efficiency | 1,143 a core, against 830 for 250 in another run | met |
| 1,000 joins a second, with no freeze | The last 12% of 5,000 are refused, and some attendees freeze for about 0.3 s | **missed** |

### Against LiveKit and mediasoup

[`bench/peers`](../bench/peers) is a Go module of its own. It starts each server in turn from programs that you supply.
mediasoup needs Node.js and its npm package, and `MEDIASOUP_WORKER_BIN` may name another worker than the package's.

```sh
go build -o /tmp/trunkline ./cmd/trunkline
cd bench/peers
go run . -trunkline /tmp/trunkline -livekit /path/to/livekit-server -mediasoup /path/to/node_modules/mediasoup
```

Nine stock pion senders send the video of `one-relay.yaml`, and take 50 ms to answer a request for a keyframe. Each of 100 stock pion
attendees takes one at high and eight at low, with NACK, RTX and transport-wide feedback, and no GRO. Only the signalling differs.
The command fails unless all servers are sent the same load, and every packet reaches every attendee intact. Delay runs from a frame's
capture to the reading of each packet, keyframes apart. A switch runs from the change of speaker to the end of the first keyframe.

This is three alternating rounds on an 8-core AMD EPYC virtual machine that ran nothing but the server and its clients. The README has the medians.
mediasoup is cheapest with one worker, but that is then nearly out of CPU, so its delays are taken from the run with two.

| Server | Attendees a core | Peak MB | Stage p50 / p99, ms | Tiles p50 / p99, ms | Switch p50 / p99, ms | Missing |
|---|---|---|---|---|---|---|
| Trunkline | 465 | 60 | 5.8 / 12.1 | 33.1 / 69.8 | 81.2 / 139.5 | 0 of 371,100 |
| LiveKit | 71 | 560 | 5.1 / 28.6 | 2.5 / 13.7 | 221.5 / 251.5 | 0 of 369,800 |
| mediasoup | 106 | 50 | 11.5 / 47.4 | 10.9 / 74.8 | 223.0 / 439.0 | 0 of 367,800 |
| Trunkline | 488 | 58 | 5.5 / 12.1 | 32.5 / 68.5 | 83.5 / 93.8 | 0 of 371,300 |
| LiveKit | 70 | 559 | 5.2 / 22.9 | 2.6 / 10.7 | 238.5 / 262.0 | 0 of 370,800 |
| mediasoup | 105 | 50 | 15.2 / 150.0 | 15.7 / 178.5 | 154.5 / 212.5 | 0 of 367,700 |
| Trunkline | 495 | 60 | 5.5 / 10.5 | 32.4 / 68.5 | 72.8 / 81.8 | 0 of 370,700 |
| LiveKit | 70 | 582 | 5.7 / 17.2 | 2.8 / 9.2 | 225.5 / 256.0 | 0 of 370,000 |
| mediasoup | 103 | 50 | 16.4 / 85.0 | 18.1 / 123.8 | 273.0 / 508.5 | 0 of 367,500 |
| mediasoup with `-workers 2`, one run straight after | 86 | 79 | 4.5 / 11.0 | 2.6 / 10.3 | 96.0 / 117.8 | 0 of 369,900 |

Trunkline buys part of its lead with delay: it holds tiles so that one send carries many packets. Costs vary with the machine's host: twenty minutes
earlier all three served 30 to 40% more. So compare only rows of one table. There is no sound in this load.

| Server | How it was built and set |
|---|---|
| LiveKit 1.13.5 | Its release's source, unchanged, on two threads. It has a port for each client, ICE-lite, hidden attendees and its send-side estimator, without which it asks for no transport-wide feedback. `-livekit-rtc` changes that. |
| mediasoup 3.19.3 | The version that npm gives for Node.js 20, and not the newest. Its worker was compiled with `-O3` and io_uring, against OpenSSL 3.0.8, a libsrtp 3 of November 2024 and Debian's other libraries. It has a fixed bitrate for each attendee. Its CPU includes Node's, and its memory does not. |

With `-loss 0.01` and 100 attendees, pion's own NACK handling recovered all of 183,900 packets. Each lost packet comes
twice: by RTX, and then on its own stream, which is what stops pion from asking.

### Against a bare sender

[`bench/floor`](../bench/floor) only encrypts and sends the same load, in the same padded runs. These four ran side by side:

```sh
go test ./bench/floor -run '^$' -bench BareSender -benchtime 18x
trunkline lab run scenarios/one-relay.yaml --no-gro      # and without the flag
```

| Receivers' GRO | Bare sender, attendees a core | Relay | Share |
|---|---|---|---|
| off | 1,027 | 626 | 61% |
| on | 1,750 | 830 | 47% |

At other moments the bare sender gave 1,115 and 2,044, and the relay 613 with GRO off. With GRO off, 55% of a relay's
time is in the kernel's send path, 12% is encryption, and 9% is reading and handling what clients send.

### One process on eight cores

```sh
trunkline lab run scenarios/cost/big-relay.yaml --relay-threads 8
trunkline lab run scenarios/cost/rush.yaml --relay-threads 8
```

| Joins a second | Admitted of 5,000 | Cores | Attendees a core | MB | Join p50 / p99, ms | Frozen share p50 / p99 |
|---|---|---|---|---|---|---|
| 417 | 5,000 | 4.37 | 1,143 | 528 | 103 / 219 | 0 / 0.020 |
| 1,000 | 4,397 | 4.40 | 998 | 483 | 132 / 386 | 0 / 0.029 |
| 1,000 | 4,385 | 4.13 | 1,062 | 487 | 138 / 430 | 0 / 0.028 |
| 1,000, void | 4,183 | 4.31 | 970 | 513 | 5,136 / 7,712 | 0.030 / 0.041 |

Receivers' GRO is on. A large relay is cheaper for each attendee than a small one, in part because it was short of CPU and
held tiles longer: their median delay was 33 to 44 ms instead of 24. At 1,000 joins a second, handshakes and replays take
the relay to 6.5 cores, and it refuses the rest as `overloaded`. In the void run the lab itself was late, media took five seconds to
start, and two joins had no answer within 3 s. Its cause is not known.

### Other loads

Each is `trunkline lab run scenarios/cost/NAME.yaml --no-gro`.

| Load | Cores | MB | |
|---|---|---|---|
| `gallery`: 250 attendees with 25 tiles | 0.56, 0.57 | 107, 113 | In the first run 4% of the time was frozen, for no known cause. The second had no freeze, and was void by 3 ms of the lab's lag. |
| `different-tiles`: 250 attendees, 100 senders | 0.58 | 225 | About 0.17 cores of it is ingest. |
| `ingest`: 250 senders of three layers | 0.42 | 375 | 600 senders a core, and 1.4 MB each, mostly cache |
| `small-meetings` with `copies: 100` | 0.44 | 106 | |
| The same with 250 | 1.08 | 212 | |
| The same with 500 | 1.65 | 471 | No freeze. Measured later than the two above, with the machine to itself. |
| AES-CM: `bench/peers -aes-cm` | 0.61 | 78 | 412 attendees a core, against about 540 with AES-GCM |

A restart with 10,000 saved sessions takes 0.43 s up to the first resume: `go test ./internal/store/session -run '^$' -bench Restart`.

### Narrow paths, dead peers, and no offload

| Condition | The relay | Test |
|---|---|---|
| A 1,280-byte path, IPv4 or IPv6 | Sends nothing that is fragmented, to relays or clients, if [senders' packets fit](../docs/limits.md) | `internal/e2e/netns` |
| One path is too narrow for a packet, or cannot use offload | Sends those singly, keeps offload for all others, and logs one line | `internal/e2e/netns` |
| The kernel has no offload | Sends every packet singly, loses none, and logs one line | `internal/sys/udp` |
| Dead peers on its own subnet fill a socket's send buffer | Sends on from a fresh socket with the same address, and loses nothing for the others | `internal/e2e/netns` |

The tests in `internal/e2e/netns` need root, `ip`, `tc` and `nsenter`, and are skipped without them.

## The cost of sound

`scenarios/one-relay.yaml` for 15 s (250 attendees, 9 senders, a new speaker every 2 s), two runs each, on a shared
32-core AMD EPYC:

| `audio` | Relay cores | Attendees a core | Sound's delay excess, p50 / p99 |
|---|---|---|---|
| none | 0.29, 0.31 | 866, 808 | |
| `{murmur: 0%}`: one speaker | 0.44, 0.44 | 562, 564 | 3.7 / 10.1 ms |
| `{murmur: 25%}`: all three slots mostly busy | 0.59, 0.61 | 421, 408 | 4.2 / 9.5 ms |

So one speaker costs about a core for each 1,800 listeners: each packet is a send of its own. `trunkline lab run
scenarios/sound.yaml`, with 1% loss on each trunk, loses 0.1% of speech and clips none of 270 turns. Sound is back
0.4 s after the speaker's relay is killed. Sound has not been run at the all-hands' full size.

## Congestion on an emulated link

On an emulated link and virtual time, so they do not depend on hardware. Median and worst of 20 seeds, in seconds,
from `go test ./internal/congestion -v -seeds 20`. The trunk has 100 ms of round trip, 1% loss and 20 Mbps of load.

| Case | Base packets stop overflowing | Queue under 100 ms | Full rate after capacity returns |
|---|---|---|---|
| 400 to 6 Mbps, 50 ms queue | 0.3, 0.4 | always | 0.4, 1.1 |
| the same, 5 ms queue | 0.2, 0.4 | always | 1.5, 3.3 |
| the same, 1 s queue | never overflow | 1.4, 1.6 | 0.3, 0.9 |
| the same, 50 ms queue, 10% loss | 0.3, 0.4 | always | 0.6, 1.5 |
| 400 to 1 Mbps, below the base layers | 0.3, 0.4 | always | 1.0, 1.3 |
| A new capacity every 1 to 3 s for a minute, 4 to 400 Mbps; the worst change | 0.4, 0.4 | | |
| A last mile from 25 to 2.5 Mbps | 0, 0.6 | always | 0.8, 1.0 |
| The same to 400 kbps, below the base layers | 0.2, 0.3 | always | 0.9, 1.4 |
| Joining on 1,400 kbps, 150 ms queue | 0.1, 0.1 | 0.5, 0.6 | |

For policers, the first two figures count from the first packet dropped.

| Policer | Base packets stop overflowing | Layers are lowered | Full rate after it is removed |
|---|---|---|---|
| The trunk at 2 Mbps, 60 kB | 0.2, 0.4 | 0.6, 0.8 | 3.8, 7.1 |
| the same, 10% loss | 0.2, 0.4 | 0.6, 1.0 | 4.7, 16.8 |
| The trunk at 17 Mbps, 60 kB | 0, 0.2 | 0.7, 1.3 | 1.1, 2.9 |
| A last mile at 800 kbps, 30 kB | 0.2, 0.2 | 0.5, 0.6 | 3.7, 7.6 |
| the same, 200 kB | 0.2, 0.4 | 0.5, 0.6 | 9.0, 15.2 |

These are 300 last miles of each kind, drawn at random from 0.8 to 30 Mbps, from `go test ./internal/congestion -v -run Drawn -lines 300`.
The first 3 s of each are left out. Use is the rate granted, over what is wanted or the capacity if that is less.

| Line | Time with a base layer shed | Lines on which base packets overflow beside higher layers | Use |
|---|---|---|---|
| Jitter and up to 2% loss | 0 | 0 | 0.88 |
| Outages of 20 to 220 ms, up to 5% of the time | 0 | 0 | 0.88 |
| Stalls of up to 400 ms, every 2 s | 0 | 0 | 0.88 |
| A policer | 0 | 0.3% | 0.90 |
| A TCP download | 5% | 63% | 0.66 |

The same tests bound flapping and padding, and check that no layer stays low that would fit 80% of the link, headers included.
`internal/lab/sim/congestion_test.go` checks recovery, flapping, fair shares and random loss on whole clusters.

## Other shapes

`scenarios/shapes/` changes one thing at a time in a row of three regions. These figures are from [the simulator](../docs/lab.md#the-simulator), where CPU is free:
`TestFigures` with `-seeds 1-3 -audience 0.4`, median of the three. A run has only 30 to 85 switches, so its p99 is about its worst switch.

| Shape | Switch excess p50; p99, ms | Frozen share p99 | What the slowest switches wait for |
|---|---|---|---|
| Plain | 47; 84 | 0 | |
| A chain of 8 regions | 48; 93 | 0.0008 | |
| Lopsided regions | 52; 84 | 0.0008 | |
| A new speaker every 700 ms, of three | 49; 89 | 0.004 | The unneeded share is 0.17 here, since the last speaker flows on for 150 ms. |
| Keyframes of 20 frames | 86; 169 | 0.001 | The keyframe's own bytes on the sender's line and the attendee's |
| Homes lose 3% | 48; 260 | 0.009 | A 200 ms stall of signalling |
| Trunks lose 2% in bursts of 10 | 48; 487 | 0.022 | A burst that parity cannot cover, and its round trip |
| Senders on 5 Mbps that lose 3% | 166; 758 | 0.011 | The keyframe on that line. A lost request costs 1.08 s, since none may be repeated sooner. |

Feedback hardly grows with the audience. In the simulator, seed 1:

| Scenario | Attendees | `sender_nacks_per_s_max` | `trunk_control_kbps_max` |
|---|---|---|---|
| `harborline.yaml` | 120; 1,200 | 0; 0 | 974; 1,058 |
| `shapes/lossy-uplinks.yaml` | 12; 120 | 73; 73 | 357; 461 |

## Overload and a soak

The figures are from a 32-core AMD EPYC virtual machine that was busy with other work.

On an eighth of a core, with a viewer of one 1.5 Mbps stream joining every 50 ms or so:

| | Viewers | Cores used | Frames a second, of under 30 sent | p99 frames behind |
|---|---|---|---|---|
| Until the first refusal | 106 | 0.126 | 27.4 | 2 |
| With the check taken out | 250 | 0.135 | 15.3 | 68 |

The soak runs six relays in two regions, with one shard each. In 20 minutes it had 30,514 attendees, 2,198 senders,
10,959 resumes, 19,823 abandoned handshakes, three new meetings every 10 s, and six crashes. Two visits failed.

| Each relay | Before | Most seen | 6.5 minutes after |
|---|---|---|---|
| Goroutines | 9 | 49 | 9 |
| Descriptors | 24 | 53 | 24 |
| Meetings, sources, demand and cached packets | 0 | | 0 |
| Data directory | 4,149 B | 9.8 MB | 4,151 B |
| Live heap | 6.9 MB | 22.1 MB | 7.7 to 7.9 MB |
| Memory that Go holds from the system | 13.7 MB | 37.0 MB | 17.9 to 18.4 MB |

The heap that stays is buffers at their working size. A shard that a crowd has started also stays until the relay exits.

## Many relays and many meetings

These are one run each.

| Run | Result |
|---|---|
| `global.yaml --audience 0.05`, on one 32-core machine | **It does not fit.** Relays and lab need 30 cores, and on three seeds of three the relays [lost their links](four-hundred-relays.md#when-it-no-longer-started) and broke promises. |
| `trunkline lab run scenarios/scale/meetings.yaml`, on 32 cores, with a `webhook` added to the lab's cluster file | 5,000 live meetings of one tiny camera and one viewer broke no promise. 16 relays used 3.5 cores, and at most 89 MB each. After a crash every picture was back in 0.53 s, and each meeting and source was reported once. The asked-layer share was only 0.93, which is not traced. |
| `trunkline lab run scenarios/scale/48.yaml`, and `100.yaml` | With 8 attendees each, a relay uses 0.035 cores at either size. |
| `go test ./internal/lab/sim -run NONE -bench Scale -benchtime 1x -timeout 0` | 400 simulated relays are ready 0.7 s after they start. In regions of 25, each sends about 150 kbps of control, with 2 regions or 16. |
| `go test ./internal/backbone/cascade -run NONE -bench Meetings -benchtime 1x -timeout 0` | On 400 simulated relays, 5,000 small meetings add no traffic to a relay that serves none, and 45 kbps to a gateway. |

## The manual's figures at 93fcb809

These are of that release or of earlier ones. [Its all-hands](twelfth-runs.md) has a page of its own. Unless a section says otherwise, the machine was a shared 32-core AMD EPYC.
Since the oldest, a change of speaker takes one more round trip to the speaker, and streams wait for a keyframe after a gateway's crash.

### The all-hands on 14 machines

The same scenarios, [shared among](../docs/hosts.md) 14 virtual machines of 8 cores, whose speeds differ. These are of an earlier release. [Since then](runs-on-many-hosts.md#25000-with-sound), three runs with sound and two of `harborline-outages` were all void, and four broke promises.

| | Target | Seed 1 | With sound, seed 1 | Seed 2, **void** |
|---|---|---|---|---|
| Violations | 0 | 0 | 0 | 0 |
| Switch excess p99, ms | 100 | 170 | 131 | 120 |
| Switch excess p50, ms | | 70 | 74 | 69 |
| Frozen share p99 | 0.003 | 0.003 | 0.003 | 0.004 |
| Asked-layer share | 0.998 | 0.9993 | 0.9994 | 0.9991 |
| Stage delay excess p99, ms | 100 | 115 | 115 | 125 |
| Tile delay excess p99, ms | 200 | 135 | 135 | 146 |
| Sound delay excess p99, ms | 70 | | 103 | |
| Ack excess p99, ms | | 140 | 120 | 119 |
| Worst resume, surviving relays, ms | | 1,388 | 1,286 | 1,339 |
| Worst resume, displaced attendees, ms | | 2,623 | 2,635 | 1,890 |
| Relays' cores in all | | 12.2 | 14.5 | 12.6 |
| Largest relay, MB | 100 | 125 | 131 | 121 |

Seed 2 is void because the lab's shaper was once 200 ms late.

### Against LiveKit 1.13.5 and mediasoup

```sh
go build -o /tmp/trunkline ./cmd/trunkline
cd bench/peers
go run . -trunkline /tmp/trunkline -livekit /path/to/livekit-server -mediasoup /path/to/node_modules/mediasoup
```

Each server in turn gets the same 9 senders and 100 attendees, all stock pion clients, with no sound. Each attendee takes one picture at 1.5 Mbps and eight at 150 kbps.
The command fails unless every packet reaches every attendee intact. Delay runs from a frame's capture to each packet's arrival, keyframes apart.
A switch runs from the change of speaker to the end of the first keyframe. Senders take 50 ms to make one.

These are the medians of three alternating rounds, on an otherwise idle 8-core AMD EPYC virtual machine.

| Server | Attendees a core | Peak MB | Stage delay p50 / p99, ms | Tile delay p50 / p99, ms | Switch p50 / p99, ms |
|---|---|---|---|---|---|
| Trunkline | 677 | 55 | 4.3 / 8.1 | 36 / 67 | 68 / 88 |
| LiveKit 1.13.5 | 94 | 567 | 3.2 / 7.8 | 1.6 / 4.1 | 193 / 209 |
| mediasoup 3.19.3, one worker, nearly out of CPU | 121 | 56 | 7.5 / 60 | 4.9 / 107 | 144 / 178 |

The rounds gave 651 to 681, 85 to 119 and 119 to 157 attendees a core. In the round where mediasoup had CPU to spare, its p99 delays were 13 and 12 ms.

Trunkline buys part of its lead with delay: it holds tiles back so that one send carries many packets.

- LiveKit is its release's source, on two threads. It has a port for each client, ICE-lite, hidden attendees and its send-side estimator. `-livekit-rtc` changes that.
- mediasoup is the version that npm gives for Node.js 20. Its worker was compiled with `-O3` and io_uring; `MEDIASOUP_WORKER_BIN` names such a worker.
  Attendees have a fixed bitrate. Its CPU includes Node's, and its memory does not.

### One relay

Each row is one `trunkline lab run` of a file under `scenarios/`, on 8 cores. CPU is user plus system time, with encryption, repair and feedback on.
`--no-gro` makes clients receive each packet by itself, as browsers do. The files under `cost/` have sound.

| Scenario | Load | Cores | Attendees a core | MB |
|---|---|---|---|---|
| `one-relay.yaml` | 250 attendees with the speaker and 8 tiles | 0.19 | 1,349 | 65 |
| The same, `--no-gro` | | 0.28 | 887 | 69 |
| The same with `audio: {}`, and then `--no-gro` too | One voice | 0.23, 0.32 | 1,078, 792 | 69 |
| `big-relay.yaml` cut to 24 s, on 32 cores, median of three | 5,000 attendees on 11 threads. At p99, switch excess is 160 ms, an acknowledgement takes 180 ms, and frozen share is 0.0014. | 4.43 | 1,129 | 556 |
| `cost/gallery.yaml --no-gro` | 250 attendees with 25 tiles | 0.45 | 551 | 100 |
| `cost/different-tiles.yaml --no-gro` | 250 attendees, 100 senders | 0.43 | 582 | 196 |
| `cost/ingest.yaml --no-gro` | 250 senders of three layers. The lab ran late, so the run is void. | 0.37 | | 275 |
| `cost/small-meetings.yaml --no-gro` | 500 small meetings. The slowest 1% of joins took 2.4 s. | 1.78 | 842 | 356 |

Across a 1,500-byte veth pair between namespaces, `trunkline load --attendees 250 --senders 9` costs a relay 0.17 cores. It costs 0.33 if the device cannot segment (`gso_max_segs 1`).

The bare sender below only encrypts and sends the same load: `go test ./bench/floor -run '^$' -bench BareSender -benchtime 18x`.

| Target | Measured | |
|---|---|---|
| 10 times LiveKit's attendees a core, and 7 times mediasoup's | 7.2 and 5.6 times | **missed** |
| 60% of a bare sender's attendees a core | In an earlier release, 61% with `--no-gro`, and 47% without | **missed** without |
| 100 MB for 250 attendees | See above | met |
| 10 ms added to the stage and 40 ms to tiles, at p99 | See the comparison. In a larger crowd, frames [wait longer](../docs/media.md#sending-to-viewers). | **missed** |
| 5,000 attendees on 8 cores, at 80% of one core's efficiency | See above | met |
| 1,000 joins a second with no freeze (`cost/rush.yaml --relay-threads 8`) | All 5,000 get in, at 93 ms of join excess at p50. They freeze as often as after slow joins. | **missed** |

A restart with 10,000 saved sessions takes 0.43 s to the first resume (`go test ./internal/store/session -run '^$' -bench Restart`).

### Short of CPU

Six seeds of `trunkline lab run scenarios/short-of-cpu.yaml`, each on 9 cores of an AMD EPYC. **Three broke `resume_3s`,** with tiles back up to 4.7 s after the crash. Two of those were void, and broke `base_last` and `explicit_refusal` too.
The shares are from five seeds of an earlier build.

| Event | Share of the time in which the stage played | Target |
|---|---|---|
| All relays get 80% of the CPU that they were using | 0.967 to 0.987 | 0.98 |
| All get 50% | 0.86 to 0.91 | 0.93 |
| The speaker's relay is stopped again and again | 0.90 to 0.99 | 0.85 |
| One relay is held to 140%, and its neighbour dies | 0.97 to 0.99 | 0.95 |

The figures from here to the next heading are of an earlier release.

![The stage plays almost throughout down to half of the CPU. Without shedding it plays for a third of the time there.](cpu-curve.svg)

The curve is that scenario cut to three relays of 250 attendees, all throttled for 10 s. Each point is the median of three seeds, and covers 3 s of recovery too.
The dashed lines are the release that did not shed. It broke promises from 80% down. This one breaks them at 10%, and now and then above that.

| The same three relays, one run each | 80% | 50% | 25% |
|---|---|---|---|
| A control group's quota | 0.995 | 0.98 | 0.23 |
| Busy processes on each relay's core | 0.98 | 0.75 | |

Twelve relays with 110 attendees, all at 50%, played the stage for 0.41 to 0.97 of the time, and for over 0.87 in 8 of 12 runs. Three of those runs broke a promise.

#### A crowded machine

`scenarios/crowded/run trunkline CORES SEED` for seeds 1 to 5, with 2,300 attendees, on the same machine. All ten runs were valid, and no promise broke.

| Cores for twelve relays | Joins refused | Asked-layer share | Stage share | Switch excess at p99, at any layer |
|---|---|---|---|---|
| 2 | 0 to 265 | 0.54 to 0.85 | 0.93 to 0.96 | 582 to 720 ms |
| 1 | 1,525 to 1,938 | 0.78 to 0.93 | 0.97 to 0.98 | 466 to 554 ms |

### Wi-Fi and mobile lines

`trunkline lab run scenarios/ordinary-lines.yaml --seed N` for seeds 1 to 5, with 1,100 attendees on one 8-core AMD EPYC. No promise broke.

| Figure | Median | Worst | Aim |
|---|---|---|---|
| Switch excess p99 | 397 ms | 1,216 ms | 300 ms, and never over 600 |
| Frozen share p99 | 1.2% | 1.3% | 1% |
| Frozen share p50, on lines too thin for their view | 2.5% | 2.7% | 1.2% |
| Time in which those lines play some layer | 98.5% | 98.3% | 99% |
| Speech lost | 0.85% | 0.89% | 1% |
| Join on the mobile line, p50 | 0.69 s | 0.71 s | 1 s |
| Client overhead | 1.135 | 1.135 | 1.18 |

The first four miss their aims. Frozen shares count gaps between decodable frames, and a browser's [playout delay](../docs/browser.md#playout-delay) hides most of those.
With `--audience 0.03 --browsers 5`, as the mean of three runs on a busy 32-core machine, Chromium's screen was frozen for:

| Wired | Wi-Fi | Worse Wi-Fi | Mobile | Weak |
|---|---|---|---|---|
| 0.06% | 0.03% | 0.13% | 0.28% | 0.78% |

`scenarios/worse-lines.yaml` adds stalls, outages and a rate limit. In two runs its switch excess p99 was 0.7 s, its frozen share p99 5.5%, and its thin lines' p50 3.3%.

### Congestion

`go test ./internal/congestion -v -seeds 20` runs on an emulated link, so hardware plays no part. Each cell is the median and the worst, in seconds.
The trunk has a round trip of 100 ms, 1% loss and 20 Mbps of load.

| Case | Until base packets stop overflowing | Until full rate, after capacity returns |
|---|---|---|
| A trunk falls from 400 to 6 Mbps, with a 50 ms queue | 0.3, 0.4 | 0.9, 1.5 |
| The same with a 5 ms queue | 0.2, 0.4 | 1.5, 3.3 |
| A last mile falls from 25 to 2.5 Mbps | 0, 0.2 | 0.3, 1.7 |
| A policer holds the trunk to 2 Mbps, with a 60 kB bucket | 0.2, 0.4 | 0.5, 1.0 |
| A policer holds a last mile to 800 kbps, with a 200 kB bucket | 0.2, 0.3 | 0.9, 1.5 |

On 300 random last miles of each kind (`-run Drawn -lines 300 -first-line 10000`), jitter, loss, outages, stalls and policers cost no base layer, and about 0.9 of the line is used.
Beside a TCP download, 0.49 is used, and a base layer is shed for 0.5% of the time. On the same lines pion's GCC (`-run GCC -reference`) sheds one for 3 to 21% of the time, and for 77% beside a download.

### Shared lines

`scenarios/shared-line.yaml` has 80 viewers, and a new speaker every 2 s. Each row is one run of it in [the simulator](../docs/lab.md#the-simulator), with that line.

| Line | Stage share | Sound lost | Line used |
|---|---|---|---|
| 40 Mbps, with a queue of 50 or 300 ms | 0.997 | 0 | 92% |
| The same with a policer of 100 kB | 0.986 | 0.3% | 89% |
| The same beside a CUBIC download | 0.81 | 0.8% | 71% |
| 20 Mbps | 0.64 | 0.6% | 97% |
| 12 drawn offices of 5 to 800 viewers that guided no change, with fewer changes of speaker | 0.97 to 1 | Up to 0.2% | 65 to 93% |
| Three more, whose line loses a third for 8 s | 0.92 to 0.93 | Up to 1.5% | |
| The worst office of `scenarios/offices.yaml`, with a twentieth of its viewers at home | 0.96 | 0.2% | |

### Office relays

Each row is one run of a file in `scenarios/`. Only the last broke promises. The 800 viewers shared six cores of a busy machine with the relays.

| Run | Asked-layer share | Bytes on the line, over one copy | Switch excess in the office, p50 and p99 | The same at home |
|---|---|---|---|---|
| `office-of-800.yaml`, simulated | 1.000 | 1.02 | 48 and 58 ms | 45 and 56 ms |
| The same as processes | 1.000 | 1.17 | 82 to 93, and 139 to 150 ms | 52, and 64 to 129 ms |
| `300-offices.yaml`, simulated | 0.999 | 1.19 at worst | 51 and 55 ms | |
| `office-relays.yaml` as processes, with [**31 violations**](twelfth-runs.md#the-show-outages-and-offices) | 0.996 | 1.31 at worst | 64 and 1,328 ms, over everybody | |

The relay of 800 viewers used 0.76 cores and 112 MB. In another run it fell short of CPU during the joins, and tiles stopped.
With 300 idle office relays as processes, their one parent used 0.00023 cores more for each, and each used 0.005 cores and 35 MB.

### Detours

| Run | Result |
|---|---|
| `trunkline lab run scenarios/detour.yaml --audience 0.2`, five seeds on 8 cores | Three faults freeze each attendee for 1.2 to 2.3 s in all, where the aim is 2. The asked-layer share is 0.996 or more, and no promise breaks. |
| `go test ./internal/backbone/cascade -v -run RoutesComeNear -topologies 40` | Where every trunk is thin, viewers get all 480 base layers, and 284 of the 347 high layers that the best routes would give. |

### A gateway that fails

These are real processes on 8 cores, over seeds 1 to 5. No promise broke.

| Scenario | Figure | Result | Aim |
|---|---|---|---|
| `harborline.yaml`, `--audience 0.04` | Frozen seconds from the gateway's crash | 0.28 to 0.98 | 0.5 |
| | Frozen seconds in the whole run | 1.3 to 2.2, of which 0.5 to 0.9 from the squeezed trunk | 1.2 |
| | Switch excess in the whole run, p99 | 160 to 203 ms | 250 |
| | Worst resume on surviving relays | 0.49 to 1.20 s | 1.2 |
| | Worst resume when displaced | 1.30 to 1.41 s | 1.5 |
| | All trunks' bytes in the 3 s after a crash, over the rate before | 0.82 to 1.26, and 1.74 on one trunk. Copies were at most 2.8% of a trunk's media. | |
| The same, with pauses for the crashes | Frozen seconds from the gateway's pause | 1.3 to 2.5 | 1.5 |
| | Worst resume, on surviving relays and displaced | 1.37 and 2.46 s | |
| `full-trunks.yaml` | Worst resume | 0.50 to 0.60 s | 1.2 |
| | Asked-layer share | 0.9987 or more | 0.998 |

In `scenarios/cost/gateway.yaml` a transit relay carries 390 Mbps each way on two trunks, for 220 meetings, in 0.47 cores and 227 MB.
A gateway that also serves clients needs more: up to 570 MB in `full-trunks.yaml`.

### A browser whose relay dies

This is the longest gap in Chromium's picture, over seven kills, on a line with a round trip of 50 ms and no TLS.

| The relay of | Median, ms | Worst, ms |
|---|---|---|
| The viewer | 329 | 382 |
| The speaker | 433 | 483 |

A paused relay takes 300 to 400 ms longer to notice. If somebody else has just asked for a keyframe, the picture waits up to a second more.

### A drain

This is the longest gap in each picture in `trunkline lab run scenarios/faults/rolling-restart.yaml`, the worst of three seeds.

| Attendees | p50 / p99 / max, ms |
|---|---|
| Of other relays | 102 / 178 / 236 |
| Who move | 132 / 188 / 229 |

On a busy machine, or a congested last mile, a gap can exceed a second.

### Sound

`trunkline lab run scenarios/sound.yaml`, with 1% loss on each trunk, loses 0.1% of speech and clips none of 270 turns. Sound is back 0.4 s after the speaker's relay is killed.

#### Lip sync

This is how far the sound was behind each picture on the meeting page, in three runs of `go test -v ./web/pagetest -run Lips`.

| The speaker's encoders | Median, ms | Range, ms | Pictures over 80 ms |
|---|---|---|---|
| Are both prompt | 0 to 10 | -49 to 47 | 0 of 453 |
| Deliver the picture 200 ms late | 22 | -64 to 95 | 1 of 302 |
| Deliver the sound 200 ms late | 32 | -20 to 85 | 3 of 302 |

### An encoder's keyframes

ffmpeg 9.0.2 sends 1 Mbps at 30 frames a second by [WHIP](../docs/whip.md). Go clients join in another region, on loopback.

| `-g` | Join to first frame: median | Longest of 40 |
|---|---|---|
| 30 | 0.14 s | 0.72 s |
| 60 | 0.90 s | 1.74 s |
| 250, the default of libx264 | 4.0 s | 7.8 s |

### Overload and a soak, in sum

| Run | Result |
|---|---|
| `go test ./internal/e2e/guard -v -run OnARealCore -rivals 7` | On an eighth of a core, a relay takes 106 viewers of 1.5 Mbps and then refuses. They get 27 of under 30 frames a second. |
| `go test ./internal/e2e/guard -v -run Soak -soak 20m -timeout 40m` | Six relays had 30,514 attendees and six crashes. Two visits failed. Goroutines, descriptors and disk went back to their start, and the heap to within 1 MB. |

### Random scenarios

Seeds that had guided no fix, in [the simulator](../docs/lab.md#the-simulator). A seed can break several checks.

| Sweep | Fail | `resume_3s` | `base_last` | Other checks |
|---|---|---|---|---|
| Plain | 1 of 2,000 | 1 | | |
| `-sound` | 3 of 1,000 | 3 | | |
| `-thin` | 1 of 1,000 | | 1 | |
| `-harsh` | 12 of 600 | 8 | 2 | `acks_survive` 4, `explicit_refusal` 3 |
| `-thin -harsh` | 2 of 400 | 1 | 1 | |
| Splits | 2 of 735 | 1 | | `one_link` 1 |
| Lag, and stalls | 0 of 400 each | | | |

None broke `one_copy`, `no_loops`, `ordered_once`, `keyframe_rate` or `enters_once`. [The journal](ninth-check.md#the-simulator) has the build and the seeds.

### Whole machines, in sum

Six relays ran on five machines under `trunkline load --page-every`, with 60 to 300 attendees, through power cuts, partitions, slow and full disks, and the loss of a region.
All 1,208 resumes that were acknowledged found their last acknowledged view. Another 171 were refused as `no_quorum`, 153 of them when their region was lost; no picture then stood for 3 s.
With a build that does not sync its disk, all 66 sessions were lost. [The journal](fifth-check.md#whole-machines) has each run.

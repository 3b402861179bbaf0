# Every run on many hosts

Each table is in the order of time, and times are in ms. Hosts have 8 cores unless said, and the one that audits is not counted. Lag is the shaper's.
[The design](lab-across-hosts.md) explains the changes in between.

## The all-hands

On the relays of `0b47451`, one set of machines:

| Run | Attendees | Hosts | | Lag p99 / worst | Violations | Excess p50 / p99 | Worst resume | Attendees a core |
|---|---|---|---|---|---|---|---|---|
| Seed 1, with the false overflow | 12,000 | 14 | valid | 2.9 / 76 | 1 `base_last` | 64 / 107 | 1,730 | 882 |
| Seed 1 | 12,000 | 14 | valid | 3.0 / 51 | 0 | 66 / 108 | 1,845 | 895 |
| Seed 2 | 12,000 | 14 | valid | 3.0 / 34 | 0 | 63 / 106 | 1,769 | 889 |
| Seed 3 | 12,000 | 14 | valid | 2.7 / 58 | 0 | 64 / 106 | 1,797 | 881 |
| Seed 4 | 12,000 | 14 | valid | 3.1 / 63 | 0 | 66 / 109 | 1,739 | 881 |
| Seed 5 | 12,000 | 14 | valid | 3.8 / 35 | 0 | 63 / 463 | 1,521 | 874 |
| Follow, seed 1 | 12,000 | 14 | valid | 3.3 / 48 | 1 `base_last` | 62 / 109 | 1,767 | 867 |

On `1d57112`, two sets side by side. Displaced clients left their hosts, by mistake, and flooded the tunnels. A third pair was stopped unread.

| Run | Attendees | Hosts | | Lag p99 / worst | Violations | Excess p50 / p99 | Worst resume | Attendees a core |
|---|---|---|---|---|---|---|---|---|
| Seed 1 | 12,000 | 14 | void | 15.1 / 23,451 | 718 `base_last`, 2,796 `explicit_refusal`, 7 `ordered_once`, 9,085 `resume_3s` | 80 / miss | never | 645 |
| Seed 2 | 12,000 | 14 | void | 15.3 / 679 | 1 `explicit_refusal`, 22 `one_copy`, 1 `resume_3s` | 86 / 596 | 3,719 | 641 |
| Follow, seed 1 | 12,000 | 14 | void | 6.6 / 120 | 348 `base_last`, 34 `explicit_refusal`, 11 `resume_3s` | 69 / 210 | 4,116 | 677 |
| Follow, seed 2 | 12,000 | 14 | void | 9.0 / 479 | 46 `one_copy` | 74 / miss | 2,194 | 673 |

Those runs prove nothing about speed, but two wrong answers in them are the product's. In the `one_copy` examples, two gateways of a region that
was split between stalled hosts each sent the same packets, about 300 ms apart. The `ordered_once` violations came in a run with up to 23 s of lag, and were not traced.

On the relays of `0f92374`, with that mistake mended. The first three share machines, as do the last three.

| Run | Attendees | Hosts | | Lag p99 / worst | Violations | Excess p50 / p99 | Worst resume | Attendees a core |
|---|---|---|---|---|---|---|---|---|
| Seed 1 | 12,000 | 14 | valid | 3.9 / 58 | 0 | 72 / 133 | 1,706 | 666 |
| Seed 2 | 12,000 | 14 | void | 4.0 / 300 | 0 | 74 / 133 | 1,830 | 675 |
| Seed 3 | 12,000 | 14 | valid | 4.8 / 85 | 0 | 75 / 129 | 1,921 | 678 |
| Follow, seed 1 | 12,000 | 14 | void | 5.6 / 55 | 0 | 72 / 121 | 1,783 | 709 |
| Seed 4 | 12,000 | 14 | void | 6.5 / 44 | 0 | 82 / 155 | 1,942 | 675 |
| Seed 5 | 12,000 | 14 | void | 6.7 / 269 | 0 | 82 / 160 | 1,673 | 675 |

### Code or machines?

Three builds in turn on one set of machines, twice, for 26 s without events. The old build is as dear there as the new, so the machines were slower.

| Build | Excess p99 | Ack p99 | Relays' cores | |
|---|---|---|---|---|
| `ead6af9` | 210, 126 | 59, 74 | 17.4, 17.6 | One violation in the first; the second void |
| `19fad32` | 144, 137 | 79, 151 | 16.8, 17.2 | The second void |
| The same with shards of 256 and no gathering of saves | 121, 125 | 54, 68 | 15.5, 16.0 | |

So what was done for [a busy machine](a-busy-machine.md) costs about 8% of CPU and the ack's tail where CPU is plentiful. We kept the small shards, since large
ones broke `base_last` on one machine. `9e4beb0` gathers only after long runs at a switch, which did not bring the ack's p99 back. On the same machines:

| Run | | Lag p99 / worst | Violations | Excess p50 / p99 | Ack p99 | Attendees a core |
|---|---|---|---|---|---|---|
| Seed 1 | void | 5.8 / 58 | 0 | 74 / 127 | 122 | 680 |
| Seed 2 | void | 5.4 / 57 | 0 | 70 / 130 | 119 | 701 |
| Seed 3 | void | 5.3 / 52 | 0 | 70 / 120 | 124 | 697 |
| Seed 4 | valid | 4.5 / 44 | 0 | 76 / 128 | 129 | 688 |
| Seed 5 | valid | 4.4 / 102 | 0 | 73 / 141 | 95 | 703 |
| Follow, seed 1 | void | 5.0 / 475 | 0 | 67 / 118 | 37 | 725 |

## 400 relays

All have seed 1, and all let displaced clients leave their hosts. The relay's code changed between them too.

| Run | Attendees | Hosts | | Lag p99 / worst | Violations | Excess p50 / p99 | Worst resume | Attendees a core |
|---|---|---|---|---|---|---|---|---|
| Rehearsal, 4 cores a host | 15,900 | 36 | void | 12.3 / 264 | 0 | 130 / 766 | 1,805 | 430 |
| The same, profiled | 15,900 | 36 | void | 10.1 / 200 | 1 `base_last` | 139 / miss | 1,848 | 432 |
| Full size | 106,000 | 100 | void | 9.9 / 301 | 22 `base_last` | 74 / 208 | 1,799 | 982 |
| Sockets in the loops; a region drowned | 26,500 | 36 | void | 116.2 / 14,431 | 394 `base_last`, 302 `explicit_refusal`, 43 `ordered_once`, 2,519 `resume_3s` | 81 / miss | never | 561 |
| Shorter TCP timeout, fewer writes | 26,500 | 36 | void | 6.4 / 171 | 0 | 78 / 150 | 1,707 | 471 |
| A region to a host | 15,900 | 16 | void | 8.2 / 138 | 0 | 119 / 564 | 1,974 | 412 |
| The same, smaller | 10,600 | 16 | void | 4.6 / 195 | 0 | 96 / 464 | 2,127 | 317 |
| A region on all loops | 26,500 | 36 | void | 9.6 / 278 | 0 | 106 / 211 | 1,986 | 482 |
| The same, smaller | 5,300 | 36 | void | 7.1 / 141 | 0 | 71 / 140 | 2,038 | 165 |
| A region to a host | 10,600 | 16 | valid | 2.7 / 35 | 0 | 152 / 440 | 1,827 | 312 |
| The same, larger; the crowd was late | 15,900 | 16 | void | 2.6 / 69 | 0 | 168 / 636 | 1,985 | 413 |
| Full size | 106,000 | 100 | no report: the first host was killed, its audit far behind | | | | | |
| Full size, the audit's backlog in small lists | 106,000 | 100 | void | 19.1 / 250 | 0 | 90 / 248 | 2,137 | 942 |

## On 14 hosts

These are of `04590ba`, on the only machines that could be had. The full size needs about a hundred. `global.yaml` had `lan: {real: true}`, and `audio: {murmur: 5%}` in every meeting.
"Withheld" is the most core-seconds that the hypervisor took from one host.

| Run | Attendees | Hosts | Withheld | | Lag p99 / worst | Violations | Excess p50 / p99 | Worst resume | Attendees a core |
|---|---|---|---|---|---|---|---|---|---|
| All-hands, seed 1 | 12,000 | 13 | 9 | valid | 4.5 / 95 | 0 | 70 / 170 | 2,623 | 981 |
| With sound, seed 1 | 12,000 | 13 | 6 | valid | 4.4 / 85 | 0 | 74 / 131 | 2,635 | 828 |
| All-hands, seed 2 | 12,000 | 13 | 21 | void | 4.8 / 200 | 0 | 69 / 120 | 1,890 | 950 |
| Global, seed 1 | 5,300 | 8 | 3 | void | 9.0 / 330 | 0 | 162 / 490 | 1,264 | 238 |
| Global, seed 1 | 10,600 | 14 | 5 | valid | 1.7 / 72 | 1 `base_last` | 164 / 1,168 | 1,426 | 320 |
| Global, seed 2 | 10,600 | 14 | 28 | void | 12.3 / 3,940 | 7,150 `acks_survive`, 113 `base_last`, 5,897 `explicit_refusal`, 1 `ordered_once`, 57,146 `resume_3s` | 146 / miss | never | 280 |
| Global, seed 1 | 15,900 | 14 | 67 | void | 2.3 / 356 | 62 `acks_survive`, 277 `base_last`, 3,513 `explicit_refusal`, 76,017 `resume_3s` | 276 / miss | over 3,000 | 428 |

- In the all-hands' seed 1, four fifths of the slowest 1% are one switch, about 5 s after the speaker's relay crashed. Their notice came 155 ms late. With sound, the same switch has a third of them.
- In the valid run of 400 relays the slowest 1% are all one switch, at 54 s, after which the regions behind `us-west` froze for a second. The `base_last` is of that second too. No shaper was late then, and the cause is not traced.
- A region of 25 with its crowd takes 5 to 6.6 cores of the busiest hosts at 10,600 attendees. The two void runs that broke promises are not traced, and we kept no relay's log of them. The `ordered_once` is a resend that no report allowed.
- With a region or two to a host, the first host gets the largest region and the audit too. On 8 hosts its shaper was the latest by far, so on 14 we put the fastest machine first.
- The first attempt never began: hosts that started over 10 s before the last one asked for the time, and gave up. Until then they had always been started together.

## 25,000 with sound

**The questions,** written before the runs. One machine of 32 cores is full at 12,000 attendees, so it can answer none of them.

1. Does a meeting of 25,000 in 16 regions keep every promise through two crashes, in a valid run? Is the p99 of 1,300 ms gone once relays do not wait for cores, and is control under 2 Mbps?
2. What is the all-hands' switch excess when CPU is plentiful?
3. Do the outages hold at full size, and does a zone that really loses its power differ from one that the lab stops?

The smallest cluster for the first is 27 hosts with three relays and about 1,000 attendees each, and one that audits. The other two runs fit on those side by side.

The first run left a fourth: its relays took twice the CPU that was expected. Is that the build, the scenario or those hosts? Three of them can tell.

### The runs

All have `lan: {real: true}`. "Global" is `global-sound.yaml --audience 0.25` with 81 relays, so 25,000 in one meeting and 1,500 in small ones. "Withheld" is in core-seconds, from the worst host. Each build had its own machines.

| # | Run | Build | Hosts | Withheld | | Lag p99 / worst | Violations | Excess p50 / p99 | Asked layer | Worst resume | Attendees a core | Control, Mbps |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Global, seed 1 | `8c3e9e5c` | 27 | 62 | void | 6.6 / 120 | 478 `ordered_once`, 13 `resume_3s`, 38 `base_last` | miss | 0.730 | 1,862 | 344 | 2.3 |
| 2 | Global, seed 1 | `cacfefbb` | 27 | 178 | valid | 3.3 / 93 | 0 | 81 / 231 | 0.997 | 1,680 | 892 | 2.2 |
| 3 | Outages, two relays outside | `cacfefbb` | 14 + 2 | 957 | void | 12.7 / 2,112 | 63,809 `ordered_once`, 928 `acks_survive`, 133,670 `resume_3s`, 350 `base_last`, 7,038 `explicit_refusal` | 171 / miss | 0.779 | never | 718 | 15.4 |
| 4 | All-hands with sound | `cacfefbb` | 14 | 600 | void | 6.9 / 295 | 7,792 `ordered_once`, 2,788 `resume_3s` | 94 / miss | 0.915 | never | 798 | 1.7 |
| 5 | Global, seed 2 | `4b5e856b` | 27 | 206 | void | 5.3 / 294 | 28 `resume_3s`, 4 `base_last` | 99 / miss | 0.973 | 2,077 | 746 | 5.3 |
| 6 | All-hands with sound | `4b5e856b` | 14 | 226 | void | 4.0 / 337 | 544 `one_copy`, 299 `ordered_once`, 24 `acks_survive`, 3,292 `resume_3s`, 57 `base_last`, 1,011 `explicit_refusal` | 82 / miss | 0.958 | 18,333 | 699 | 3.8 |
| 7 | Outages, without the lost region | `4b5e856b` | 14 | 548 | void | 5.1 / 1,718 | 18,038 `ordered_once`, 12,526 `resume_3s`, 1,929 `base_last`, 617 `explicit_refusal` | 110 / miss | 0.961 | never | 621 | 6.9 |
| 8 | As 6, without its worst host | `4b5e856b` | 13 | 112 | void: the crowd was once 444 ms late | 2.7 / 37 | 0 | 97 / miss | 0.981 | 2,275 | 700 | 3.5 |
| 9 | As 5, without that host | `4b5e856b` | 27 | 137 | valid | 4.4 / 90 | 1 `base_last` | 102 / miss | 0.989 | 1,811 | 748 | 4.6 |

### Run 1: no offload

**Wrong guesses.** A regression in the build, or slow hosts. So each of three hosts ran one region of 1,000 attendees by itself, for 12 s.

| Relays' cores | |
|---|---|
| On loopback, each host | 0.79, 0.77, 0.89 |
| The same with the last release | 0.91 |
| With six relays, and with two | 0.84, 0.74 |
| With eight tiles for all: this build, and the last release | 0.97, 1.01 |
| **On the host's own address** | **2.91** |

The hosts are joined by tunnels, and [the rule for those](addresses-and-tunnels.md) sent every packet singly to that address too. The last release has that rule. It is fixed from run 2 on.

### What was traced

- **Withheld CPU.** No host used more than 53% of its cores after run 1, but in each of those runs one lost 3.7 to 6.1 of its 8 for a moment. In runs 4, 5, 6 and 8, nearly all of the slowest switches are on that host's relays, which lowered their viewers. Five seconds of load beforehand did not show which host it would be.
- **The switch in run 2.** Its mean is 13 ms for the request, 16 for the capture, 54 in transit and 5 to assemble. The median region has about 80 ms, and the slowest 90 to 175. Three quarters of the slowest 1% are the last three switches, when a host of `us-east` stalled and two relays of `eu-west` fell to base layers. So even with no stall, 150 ms would be narrow.
- **The violation in run 9.** The gateway `us-west-2` read its links late, so 100 Mbps of small meetings went round by `ap-east` and `au-east`. In that second 21 base packets overflowed a trunk of 400 Mbps. We think that the streams all began from their caches at once. **This is the product's, and [is not fixed](bug-a-detour-overflows-an-idle-trunk.md).**
- **`ordered_once`.** Of 419 kept examples, 411 are of clients whose media crossed between hosts. The audit cannot see a tunnel's drop, so we think that it blames the repair. [A test shows that it would](bug-false-alarms-of-order-on-many-hosts.md).
- **`one_copy` in run 6.** The examples are packets that were over 6 s old, which the audit no longer knew. The hosts' network held packets for up to 5.2 s then.
- **`acks_survive`.** The examples are all refusals with `no_quorum`, and none is a wrong view.
- **The outages do not fit these hosts.** A lost region's 2,700 clients ask for 7 Gbps from other hosts, and the tunnels gave 2.6. They also delayed the links by up to 5.7 s.
- **Throttled relays stayed empty,** all four in run 8 and three in run 3. They [miscounted their attendees](leaving-a-slow-relay.md#a-relay-that-stayed-empty). Fixed.

### What was not

- The other 8 of `ordered_once`, in run 7: two viewers, 1 to 2 s after their own host's relay came back from a silent crash. Their sockets dropped nothing. [Most likely the lab reordered them](bug-false-alarms-of-order-on-many-hosts.md).
- Whether the resumes of 3 to 5 s after the zone's loss, in runs 3 and 7, are the hosts' or the product's.
- Control's rise in `4b5e856b`. Its peaks fall 5 s apart on nearly every trunk, which fits the new log of visits. In run 2 the peak was a gateway's crash.

### The loss of power

Only `sa-east`'s zone was [outside](../docs/hosts.md#a-real-loss-of-power), since the whole zone's media would be 11 Gbps between hosts. Its two machines were cut off and lost their unsynced writes as the lab stopped the rest of the zone.
Both relays started from those disks 36 s later, logged no error, and followed the later changes of members. The run is too broken to say more.

## The climb to 100,000

**The questions,** written before the runs. One machine of 32 cores is full at 12,000 attendees.

1. With idle trunks paced and the log of visits trickling, does 25,000 keep every promise, and is control under 2 Mbps?
2. If so, do 50,000 on 150 relays, and then 100,000 on 285? Which figures grow with the size?
3. How many attendees does a core serve, beside the all-hands on the same hosts?

At three relays and about 1,000 attendees a host, the steps need 28, 51 and 96 hosts. One cluster grows from each to the next.

The first run of 50,000 was void, and left a fourth: with the lab's media between hosts on TCP, and the worst hosts left out, does the same seed keep every promise? It gets one run, and the climb ends if that breaks one.

### The five runs

The scenarios are as above. Runs 1 to 3 shared machines, as did 4 and 5. Hosts were chosen by the CPU withheld under a short load: a fifth were left out at first, and a third later. All cost 193 core-hours.

| # | Run | Build | Relays | Hosts | Withheld | | Lag p99 / worst | Violations | Excess p50 / p99 | Asked layer | Worst resume | Attendees a core | Control, Mbps |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 25,000, seed 211 | `5abc5ff4` | 81 | 27 | 140 | valid | 4.8 / 137 | 0 | 85 / 732 | 0.995 | 1,615 | 885 | 2.4 |
| 2 | All-hands with sound, seed 212 | `5abc5ff4` | 48 | 14 | 131 | valid | 3.2 / 59 | 0 | 80 / 265 | 0.997 | 1,718 | 864 | 1.2 |
| 3 | 50,000, seed 213 | `5abc5ff4` | 150 | 50 | 214 | void | 6.3 / 147 | 40 `resume_3s`, 375 `base_last` | 105 / miss | 0.993 | 1,694 | 926 | 4.0 |
| 4 | 50,000, seed 213 | `a0f50e98` | 150 | 50 | 189 | valid | 3.8 / 68 | 0 | 93 / 305 | 0.999 | 1,718 | 933 | 2.7 |
| 5 | 100,000, seed 214 | `a0f50e98` | 285 | 95 | 280 | void | 5.2 / 220 | 2,685 `resume_3s`, 108 `explicit_refusal`, 14 `base_last`, 2 `acks_survive` | 123 / miss | 0.980 | 1,878 | 971 | 7.7 |

Run 2's speed and cost do not count, since thin last miles lacked base layers that fit. No run broke `one_copy`, `no_loops` or `ordered_once`. No trunk overflowed in runs 1, 4 and 5.

### Run 3

- **411 violations are in `ap-northeast`.** One host lost 5 of its 8 cores during the joins, and about 200 of its clients ended up on other hosts. Their media filled the tunnel, which dropped 850,615 packets and held the region's links up for 2.2 s. That media [now goes by TCP](bug-false-alarms-of-order-on-many-hosts.md).
- **4 are in `eu-west`.** The hosts' network held packets for one host up for 7.8 s. Its relays lost their links to one other host, and had the picture back in 1.2 s. The audit had counted those packets as delivered.

Run 4 had better hosts too, so it does not show what TCP gained.

### Run 5

It was void for lag, for 302,704 drops on one host, and for clocks known only to 5.6 ms. It was not repeated: nothing had been fixed, and another run would only have drawn other hosts.

| Violations | When | What the records show |
|---|---|---|
| 2,759 | 52 to 57 s | All are of the relays or clients of one host in `us-east`. It lost 5.9 of its 8 cores, and its crowd ran 1.4 s late. Both of `acks_survive` are refusals with `no_quorum`. This fits [a known issue](bug-quota-below-the-fixed-work.md). |
| 36 | 55 to 57 s | `eu-west` lacked media. We think that its senders were on that host, and did not check. |
| 8 | 0.5 s | `us-east` lacked pictures from `eu-west`. One host there had 280 core-seconds withheld, and its links lagged by up to 0.7 s. The Atlantic trunk changed hands then, which is also control's peak. |
| 5 | 6 s | The new gateway, `eu-west-23`, read its links over 300 ms late, on a host with little withheld. **This may be the product's:** it passes 50 meetings on to 23 relays, beside its own 400 viewers. It is not reproduced. |
| 1 | 52 s | A last mile overflowed, for a client whose media crossed between hosts. |

The hosts finished about 150 s after the run's end. We think that the audit of links was so far behind.

**What grows with the size.** The mean time in transit of a switch was 62, 71 and 134 ms in runs 1, 4 and 5. A relay's cost does not grow, and its memory peaked at 333, 402 and 494 MB.

**A wrong guess.** That choosing hosts beforehand would do. The two that failed in run 5 were among the best 40 of 126.

## A bad day at 25,000

**The questions,** written before the runs. One machine of 32 cores is full at 12,000 attendees, and no run has had size, offices and an outage together.

1. Does `global-bad-day.yaml` keep every promise at a quarter of its audience, in a valid run? Which of its targets does it miss, and why?
2. What is the control on a trunk made of, in its worst second? Where does a switch spend its time in transit?
3. What is the switch excess of `harborline-sound` when CPU is plentiful, for a target of 110 ms at p99?
4. What do a host's cores and network carry, so that the manual can size a cluster?

The first needs 27 hosts with three relays and about 1,000 attendees each, and one that audits. Two more are spares. The third runs on 15 of those afterwards.

The first two runs were void, since the hypervisor withheld up to five of a host's eight cores. It had withheld almost none from a load that never slept. That left two more:

5. Is what it withholds the time that it takes to wake a halted core? Then cores that poll while idle would give a valid run.
6. What do 5,000 joins a second, and then 17 decisions a second, cost on 81 relays?

### The runs of the bad day

"Bad day" is `global-bad-day.yaml --audience 0.25 --relays 0.25` on 28 hosts. "Rush" is that with all joins in 5 s, no events, 25 s long, and 17 mutes a second through the API.
The all-hands is `harborline-sound` with `lan: {real: true}` on 15 hosts. Each build had its own machines. All but D also logged their trunks' control by kind. The nine runs cost 123 core-hours.

| # | Run | Build | Idle cores | Withheld | | Lag p99 / worst | Violations | Excess p50 / p99 | Asked layer | Stage share | Worst resume | Attendees a core | Control, Mbps |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Bad day, seed 301 | A | halt | 390 | void | 13.5 / 233 | 13,349 `resume_3s`, 4,810 `explicit_refusal`, 211 `base_last`, 8 `acks_survive`, 1 `one_copy`, 1 `recording_whole` | 222 / miss | 0.879 | 0.891 | never | 717 | 11.5 |
| 2 | All-hands, seed 302 | A | halt | 670 | void | 9.9 / 89 | 279 `resume_3s`, 22 `explicit_refusal`, 10 `base_last` | 89 / miss | 0.981 | 0.986 | 1,683 | 738 | 1.7 |
| 3 | Bad day, seed 301 | B | poll | 188 | void | 7.9 / 746 | 23,272 `resume_3s`, 2,605 `explicit_refusal`, 138 `base_last`, 6 `acks_survive` | 117 / miss | 0.946 | 0.927 | 14,574 | 739 | 8.4 |
| 4 | Rush, seed 303 | B | poll | 100 | void | 22.6 / 373 | 50,590 `resume_3s`, 3,804 `explicit_refusal`, 153 `base_last`, 31 `acks_survive`, 5 `messages_survive`, 1 `recording_whole` | 125 / miss | 0.830 | 0.860 | | 738 | 25.5 |
| 5 | All-hands, seed 302 | B | poll | 67 | valid | 1.3 / 99 | 0 | 71 / 137 | 0.999 | 0.999 | 1,602 | 842 | 1.5 |
| 6 | Bad day, seed 301 | C | poll | 44 | void: one request was 310 ms late | 2.6 / 109 | 19 `base_last` | 83 / 258 | 1.000 | 0.994 | 2,528 | 831 | 4.1 |
| 7 | Rush, seed 303 | C | poll | 20 | valid | 3.6 / 77 | 3 `base_last` | 78 / 670 | 1.000 | 0.996 | | 813 | 4.2 |
| 8 | Bad day, seed 301 | D | poll | 44 | void: one request was 253 ms late | 3.9 / 94 | 8 `base_last`, 2 `resume_3s` | 98 / 390 | 1.000 | 0.993 | 1,877 | 728 | 3.7 |
| 9 | All-hands, seed 302 | D | poll | 49 | valid | 1.8 / 77 | 0 | 76 / 131 | 0.999 | 0.998 | 1,631 | 777 | 1.6 |

A is `6adc09eb` with the lab's new keys. B adds [the first changes to control](control-on-a-trunk.md). C is `aac99ca3` with all of those, and [the express class](beside-small-meetings.md).
D is `fc9f03d9`, on hosts that took about a fifth more CPU for one region than C's. Office relays serve 4% of the attendees, and their CPU is not counted.

### What the hypervisor withholds

Mostly the time that it takes to wake a halted core. Each of 32 hosts ran one region of 1,000 attendees twice, for 13 s. The median host lost 8 core-seconds and the worst 69.
With `/dev/cpu_dma_latency` held at 0, so that idle cores poll, those were 0 and 11. It also explains why a load that never sleeps had not shown which hosts were bad.
About one host in seven still loses whole cores at times. That run, polled and done twice, found most of them before run 6. Done once, it missed the one that spoilt run 3.

### What was traced

- **Runs 1 to 4.** In runs 3 and 4 every violation that a host counted by itself is of one host, which had lost five or six cores. In run 2 all kept examples are of the worst host's region. The examples of `acks_survive` are all refusals with `no_quorum`.
- **A slow machine keeps its trunks.** In run 3 that host had three relays of `eu-central`. Two found their links bad, but the third kept one trunk and took another, for 14 s. Six regions behind it missed their switches, which is most of `resume_3s`. This was the product's, and [is fixed](leaving-a-slow-relay.md#a-machine-that-lacks-cores).
- **`recording_whole` in run 1** was the lab's. The other hosts froze their relays while the first still read the recording. Fixed.
- **`base_last` in runs 6 and 7.** All are on shops' lines, which were a third full, and each such line had dropped a multiple of 750 kB. A viewer took its neighbours' bursts for a download. When that lapsed it looked for a policer, with a megabyte of padding at once.
  The simulator shows it only with busy relays. A policer that is only presumed now gets trains of 64 kB. We first suspected newcomers, and then the lab's dates; and forgetting the policer's saved tokens changed nothing.
- **The slowest switches of run 6** [heard of the speaker late](beside-small-meetings.md).
- **Its worst resumes** are of the silent zone.
- **Seven `base_last` in run 8, and nine tenths of its slowest switches,** are of one switch, at 78 s. That speaker's keyframe was asked for only after 335 ms, which fits the limit of one a second.
  Near regions were served sooner, so from the cache. We think that three such replays at once overflowed each shop's queue. It is not reproduced. **Not fixed.** The probes' overflows did not return.
- **The other three of run 8** came within a second of the throttle, in `eu-central`. Two viewers of its throttled relay had a tile back after 3.2 s, with a notice. The same showed on one machine, and [is fixed there](leaving-a-slow-relay.md#neighbours-that-had-waited). One on a neighbour lacked a base layer for a second. **That is not fixed.**

### What was not

- The one `one_copy` of run 1: 69 kB entered an office's line again, in a region whose host had three cores withheld.
- In run 4, five `messages_survive` were totals one vote behind, in the failing host's region, and the recording lacked 840 ms.
- Why the crowd was once late in runs 6 and 8. Each time it was on one host, and another one. **So no run of the bad day is valid,** and the next step has not been earned.
- The p99 of acknowledgements was 358 and 395 ms in runs 6 and 8, against 228 in run 3 and 147 in run 9.

### For sizing

From runs 8 and 9. The last column is arithmetic, and has not run. A machine has 8 cores and three relays, one of each zone, and the lab took more of it than they did.

| | 1,000 | 12,000 | 26,500 | 106,000 |
|---|---|---|---|---|
| Relays; machines | 3; 1 | 48; 14 | 81; 27 | 318; 106 |
| Relays' cores, on average | 0.7 to 1.0 | 15 | 32 to 36 | 130 to 145 |
| The largest relay, MB | | 170 | 389; the median 128 | |
| To viewers, with overhead, Gbps | | 40 | 75 | 300 |
| Regions; trunks | 1; 0 | 8; 10 | 16; 21 | 16; 21 |
| The fullest way of a trunk, Mbps | | 27 | 11, or 69 to 128 with 50 small meetings | The same |

The first column is the short run that chose the hosts. The busiest relay averaged 0.8 cores. In run 6 a machine with the Atlantic gateway sent 0.4 Gbps to other machines, the lab's own traffic included.
Trunks follow the senders and not the audience. Each region lists two to four, to its nearest, so that none hangs on one. For half the audience, use 58 hosts, and for all of it 107.

### Joins, decisions and streams

| Question | Where | Result |
|---|---|---|
| 5,300 joins a second, over all relays | Run 7 | None refused, and a join's p99 was 620 ms. |
| 5,000 a second through one link | The simulator, 10,000 attendees on 30 relays | None refused, 354 ms at p99, and the fullest relay 1% over the mean. |
| The same at a real relay's door, with no TLS and no join | One machine, beside 250 viewers | 120 µs each, and a hello within 162 ms at p99. **With its cores contended it took 1,300 a second,** and some waited 10 s. |
| 17 decisions a second | Run 7 | All 319 that were sent before its end were done, in 0.8 s at the median and 1.3 at p99. |
| The same on 304 relays | Virtual time, eight regions | In force within 342 ms at p99. |
| A week of 5,000 meetings a day, on four relays each | `store/stream` alone, with its limit raised | 140,000 streams take 125 MB a relay, 13 ms in each second, and 12 s at a restart. |

**The limit of streams stays.** Looking at all streams less often, and going on where a listing stopped, cut that 13 ms to 1.7 and a restart's CPU to a third. But each turn of a replica that catches up visits every stream that it lacks, so an empty disk would take minutes.
And such a firm would next meet the limits in bytes, at 4 kB of chat a meeting. Old meetings need a store outside memory, which was not built.

## The bad day again

**The questions,** written before the runs. One machine of 32 cores is full at 12,000 attendees.

1. With the crowd's requests served in their turn, is a run of the bad day at 25,000 valid?
2. Does it keep every promise, now that a starved machine loses its trunks and a shop's replays are paced?
3. If so, do 50,000, and then 100,000?

The first needs 28 hosts, and five spares for those that lose cores.

The second run was valid, but its hosts had no cores to spare for a handover. That left a fourth: does it keep every promise with at most 750 attendees a host? That needs 123 relays and 42 hosts.

The fourth broke only `base_last`, twice, for clients with no marks that had left a throttled relay. That left a fifth: is that gone when such a client waits less for that relay's marks?

### Seven runs

"Bad day" is `global-bad-day.yaml --audience 0.25`, seed 301, and "half" is `--audience 0.5`, seed 304. The relays are `--relays` 0.25, 0.38 and 0.75. The all-hands is as above.
Runs 1 to 3 shared machines, as did 4 and 5, and 6 and 7. Each run had another choice of them. Every build also printed the crowd's late requests. All cost 239 core-hours.

| # | Run | Build | Relays; hosts | Cores | Withheld | | Lag p99 / worst | Violations | Excess p50 / p99; p99 of the whole run | Stage share; asked layer | Worst resume; join p99 | Attendees a core | Control, Mbps |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| | Target | | | | | valid | | 0 | p99 150; 300 | 0.995; 0.99 | 2,000; 2,000 | 1,300 | 2 |
| 1 | Bad day | E | 81; 27 | 8 | 111 | void | 4.3 / 319 | 7,914 `resume_3s`, 2,548 `explicit_refusal`, 1,228 `base_last`, 44 `ordered_once`, 35 `acks_survive`, 7 `messages_survive` | 108 / miss; 676 | 0.981; 0.989 | 2,523; 382 | 740 | 10.2 |
| 2 | Bad day | F | 81; 27 | 8 | 82 | valid | 4.6 / 111 | 74 `resume_3s`, 48 `base_last`, 19 `explicit_refusal`, 1 `one_copy` | 93 / 1,148; 321 | 0.991; 0.994 | 2,681; 298 | 746 | 6.6 |
| 3 | All-hands, seed 302 | F | 48; 14 | 8 | 34 | valid | 1.4 / 95 | 0 | 70 / 117; 171 | 0.999; 0.999 | 1,623; 574 | 847 | 1.3 |
| 4 | Bad day | F | 123; 41 | 8 | 114 | void | 5.05 / 223 | 7 `resume_3s`, 6 `base_last`, 1 `explicit_refusal` | 94 / 1,212; 228 | 0.992; 0.995 | 2,309; 302 | 657 | 4.9 |
| 5 | Bad day | G | 123; 41 | 7 | 61 | valid | 2.7 / 106 | 2 `base_last` | 86 / 223; 207 | 0.993; 1.000 | 2,345; 294 | 683 | 4.2 |
| 6 | Bad day | H | 123; 41 | 7 | 74 | **valid** | 1.5 / 89 | **0** | 73 / 131; 147 | 0.996; 1.000 | 1,990; 286 | 778 | 10.3 |
| 7 | Half | H | 249; 83 | 7 | 135 | void | 4.0 / 492 | 82 `base_last`, 59 `resume_3s`, 11 `acks_survive`, 4 `explicit_refusal`, 4 `keyframe_rate` | 86 / 494; 628 | 0.989; 0.995 | 2,065; 295 | 761 | 9.5 |

E is `4bfdc8a3`, with the crowd's fix below and replays that are paced for a shop's neighbours. F is the head some minutes later, and in run 4 later again. G is `36c5b0ca` with the crowd's fix. H is a later head with the shorter wait for marks.
The worst resume is that after a crash, and leaves the throttle out.

Run 6 meets every target but those for cost and control. It is one run, on the third choice of machines for its seed, and its hosts were the fastest. So it does not show how much the last change gained.
**50,000 has not passed, and so 100,000 was not run.** Run 7 was not repeated, since nothing had been fixed.

### Why the lab was late

- **A hurried attendee lost its turn.** The crowd answers a notice before it plays the waiting media, and then sent that attendee to the back of its loop's queue, with any second notice. After a crash its request waited twice as long as the loop was behind.
  On one machine, in one run each, the requests' lag fell from 25 to 10 ms at p99, and from 57 to 18 at p99.9. We infer that this voided the two earlier runs, whose attendees were on time.
- **A host of 1,100 attendees has no cores for a handover.** It uses half of them at rest. When a throttled relay's 370 clients moved, the crowd ran 510 ms late on a slow machine, and 147 on a fast one. So from run 4 on a host has about 750 at most.
- **Eight polling cores are more than the machine may have.** With all eight online, a quiet host lost 4 to 9 core-seconds in a run of 23 s. With one taken offline, most lost under 2. We think that the hypervisor's own work for the network comes out of the same quota.
  Those two short runs had no events, and both were void for other hosts' losses.
- **Some hosts still lose half of their cores for seconds.** Four short runs, leaving out a quarter of the hosts, did not find the two of run 7. The host that spoilt run 1 had been among the best.

We had suspected garbage collection and blocking dials. We found no sign of either, and did not measure the first.

### What was traced

- **Run 1.** One host of `us-central` lost up to six cores for 13 s. All kept examples are of its clients, and other regions kept their media. Its sockets dropped 456,948 packets, which we take for the cause of `ordered_once`.
  The `messages_survive` were the product's: a relay that recovered gave a withheld caption as news. Fixed.
- **Run 2.** One host of `eu-central` lost 2.5 cores for 0.6 s. Its three relays passed their clients round, which kept it full for 5 s. Well relays that only kept off the trunks then counted as sick, so a throttled one kept its viewers. [That is fixed](leaving-a-slow-relay.md).
- **Run 4.** All are of three hosts that lost 3.5 to 5 cores.
- **Run 5.** Both are viewers in shops, with no marks of their own, that had just moved during the throttle. Each lacked one far tile for 2 s, while its neighbours had higher layers.
  On one machine such a client waited 510 ms for its old relay's marks, then for its tile's dating, and then for the keyframe gate. The Go client now gives a sick relay 150 ms, as the browser does. The breach itself was not reproduced.
- **Run 7.** All kept examples are in `eu-central`, from 52 s on. Two of its hosts each lost over two cores for 16 to 18 s. The `acks_survive` are refusals with `no_quorum`. None is from the throttle of twelve relays.
  **A machine that loses half of its cores for that long still breaks promises.**

### What was not

- In run 2, the `one_copy`: 3 kB entered an office's line again, in the second in which its region's host stalled. And at least five `base_last` of shops' viewers at one switch, while their host lost 1.4 cores.
- In run 7, the four `keyframe_rate`. They fall within 0.13 s, just after a host's crowd was 0.8 s late, and on four different relays.
- Control. In run 6 the median trunk peaked at 1.5 Mbps. The worst was between `ca-east` and `us-east`, in the 2 s after the crash of the speaker's home.

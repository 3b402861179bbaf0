# One lab on many hosts

**Problem.** The all-hands saturates a 32-core machine, so its switch figure measured the machine, and `global.yaml` needs ten such.
The machines at hand were 8-core virtual ones, joined by tunnels in user space: a round trip of 0.8 to 1.1 ms at best, 2.2 to 4.7 ms at
p99 when idle, and much more costly for each packet than for each byte. [Every run](runs-on-many-hosts.md) is listed apart.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is a relay's advertised address? | Every host has its own, on loopback, for every relay. Shapers carry packets between hosts, with the instant at which each entered. | One address for each relay. A trunk's queue must see all its pairs, so a region's whole traffic would pass through one host, and cross the network twice. Not built. |
| What carries them? | TCP, many packets to a segment. | UDP. A drop by the lab voids a run, and the tunnel does drop. Not built. |
| Is the real network's delay the lab's lag? | Yes, whatever the path's own delay does not cover. | Leaving it out inside a region, where the scenario says 0 ms. Large runs might then have been valid, on a network that the scenario does not describe. |
| Who audits the links? | The first host, during the run. It took about 2 cores for 130 million crossings in 90 s. | Crossings in the records: by arithmetic over a gigabyte, and a second way to feed the auditor. Not built. |
| Who picks a victim? | Every host, from one pooled census and the seed. Only its own host acts, and then says when. | A leader that orders the kill, which is a command. An agreed instant in the future: a late host would kill after the recorded time, and the resume check allows 20 ms. |
| Which clock? | The first host's, followed throughout. Each reading bounds the offset from both sides, and the last 30 are intersected. | Correcting at the merge. The shaper needs one clock while it runs. |
| Where do displaced clients go? | The crowd edits each hello, so that the region's relays on the same host come first. | Leaving them to spread: 450 attendees are 1.2 Gbps of small packets. The price is that fewer relays share a dead one's clients. |

One host is a group of one. It makes the same record and the same merge, so every local run tests most of this.

## What loopback had hidden

- **The shaper overflowed an empty queue.** In the first run a packet reached its trunk's host some 58 ms after a later one, and seemed to have
  waited that long. That was one false `base_last`. A late packet now joins the queue at the later instant, and the gap counts as lag.
- **A lost message cost two round trips.** At full size the p99 was 208 ms. In one calm switch of 19 and two others, every region behind one trunk
  heard of the speaker 160 to 230 ms late. All three fell on a multiple of 5 s, when 50 small meetings switch on that trunk and use up its
  budget for repeats. The resend timer then restarted at each acknowledgement. It now runs from when the bytes left, and at full size the slowest 1% heard
  after 134 ms and not 191. A larger budget for repeats was not tried.
- **One loop had a whole region.** With a region to a host, the other loops idled. Spreading its sockets took the lag's p99 from 4.6 and
  8.2 ms to 2.7 and 2.6, at 10% and 15% of the audience. That gave the first valid run of 400 relays.
- **A split region can drown its network.** Once, the links between a region's two hosts failed, and half of its clients moved to the other host.
  Their media filled the tunnel (781,578 drops on one host), which kept the links failing for 40 s. What began it is not known. Two things
  that could feed it were changed: TCP's 200 ms timeout, and a backlog that was copied at each write. Neither was the whole cure: see the next point.
- **A merge dropped the call that keeps displaced clients on their host**, and only the function itself had a test. On loopback nothing showed. Every run of
  400 relays had that fault, and so did four of the all-hands. The test of four hosts now checks where clients land, and fails without the call.
- **The audit fell behind by being behind.** One list held all waiting crossings, and was copied as it grew. At full size the first host was killed, most
  likely for memory. Lists of 5 ms each brought the next run through in 8.5 GB.
- **The audit grew with the square of the relays.** Each hop searched its packet's earlier ones for a loop: 1,750 ns a crossing with 318 relays, so it ended 150 s late. A hop to a relay that has never sent that source on needs no search,
  which gave 440 to 480 in `BenchmarkGlobal`. Sorting has its own core. The full size has about 1.7 million crossings a second, so that should just keep up.
- **Office relays had needed one host.** Each now runs on its office's host, and is told only of that host's relays, so no media crosses the hosts' network unseen. The price is three links where it would have 64.
- **A resume with no marks can repeat a keyframe**, if the new relay's whole feed is seconds behind the old one's. One client saw that in the run that drowned. Relays now [ask the source's home](asking-the-home.md).

## Wrong guesses

- That small hosts would do for a rehearsal. A relay of `global.yaml` costs about 0.08 cores with hardly any attendees, and 4-core hosts were 80% busy.
- That the audience bounds validity. On 36 hosts the lag's p99 was 6.4 ms with 26,500 attendees, and 7.1 ms with 5,300 on other machines. It followed
  the time that the hypervisor stole, which changed from one run to the next on the same machine, from 3% to 23%.
- That reading and writing the hosts' sockets in the shaper's loops, and not in goroutines, would bring the lag within its limit. It stayed,
  but no two runs were alike enough to show its gain.

## Faults of whole machines

The lab's own connections would not survive these, so they hit a plain cluster under `trunkline load`. [The results](earlier-measurements.md#faults-of-whole-machines) showed nothing new.

The first disk test was too weak. It cut the power of relays whose cells had no majority, so every resume was refused with `no_quorum`, the clients
stated their views again, and `acks_survive` was never checked. The second has a majority by the time that clients resume.

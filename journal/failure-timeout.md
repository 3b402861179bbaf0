# The failure timeout against false alarms

**Problem.** A link ends after a lease of silence. Every millisecond of it is frozen picture after a crash. But a relay that is merely short of
CPU is silent too, and a false alarm rebuilds trees on a machine that is already late.

**Three were built:** 200 ms (`2c23fd5`), 400 ms, and 800 ms (`86f48db`). Heartbeats stayed at 50 ms on trunks and 100 ms in a region.

Resume times are simulated, in the scenario of [the takeover](takeover-replay.md): about 1,400 frozen streams on surviving relays, and the median p50 of ten
seeds. False alarms are real: the same cluster with no fault, its nine relays and the lab all on two cores of a virtual machine, beside busy loops for 35 s.
They are the link ends that a relay logged after a full lease of silence, in one run each.

| Lease | Resume p50, ms | Worst | False alarms: no loops | 32 loops | 128 loops |
|---|---|---|---|---|---|
| 200 ms | 395 | 1,251 | 0 | 3 | 185 |
| **400 ms** | 595 | 1,645 | 0 | 0 | 21 |
| 800 ms | 979 | 1,431 | 0 | 0 | 1 |

**Chosen: 400 ms.** 200 ms is two heartbeats of a local link, and raises alarms as soon as the machine is crowded. 800 ms is nearly proof against them, but
leaves nothing of the aim of 1 s at p50, on trunks shorter than the all-hands'. The worst case hardly follows the lease: it is a wait at the keyframe gate.

The lab's shaper shared the two cores, so some of the silence may have been its own. A lease that grows with a relay's own lateness was not tried.

## A gateway that stalls

**Problem.** On machines that were far too slow, a gateway that stalled sent packets that its successor sent too. A turn that took over
300 ms already discarded its output, and a link ended after a lease without hearing. Neither was the right measure. A relay can stall, read what has queued, and
stall again: it has heard everybody lately, but has said nothing for a lease, and it is that which makes the others take over. The writer also
flushed by itself in a long turn, ahead of the check. Pauses of the whole process, simulated or real, show neither.

**Now** each link remembers when it last spoke. From the first instant at which any neighbour may have given up, the writer drops what it holds, at every
flush, and the relay leaves its trunks. What is left is a stall between that check and the system call.

To see it, we put sleeps of 60 to 300 ms at three points of one turn, every 6 to 18 s in each of nine real relays, for 90 s:

| | Copies on trunks, by seed |
|---|---|
| Before | 3, 198, 43 |
| After | 0 in each of nine |

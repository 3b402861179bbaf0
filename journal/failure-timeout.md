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

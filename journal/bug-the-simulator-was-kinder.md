# The simulator was kinder than the relay

**Found by.** The review of the release at cb3363e.

**How it showed.** A relay with many clients starved a policed link on real processes, and no seed showed it.

**Cause.** A simulated relay took a turn for every packet, was never packed, and sent each `status` at once. The real loop sleeps for ticks of 4 to 60 ms, and holds statuses for its patience.

**Fix.** Both now use one piece of code for each rule: `schedule.Ticks`, `shard.Timing`, `shard.Packed`, `shard.HurriesUntil` and `signalling.Urgent`.
An invented crowd is too small to pack a relay, so even seeds pack all of them.

| Seeds 1 to 300 that fail, under [the stricter checks](bug-the-judge-excused-too-much.md) | Before | After |
|---|---|---|
| Plain | 0 | 0 |
| Sound | 3 | 4 |
| Thin | 2 | 1 |
| Harsh | 7 | 16 |

**What failed.** Packing went at first by each client's weight in the CPU model. That also packed small scenario files, whose figures then were not those of the lab: sound's delay at p99 was 78 ms.

**One alarm was the simulator's own.** A call to a stalled backbone overtook the requests that waited there, and listed an ended source again (`TestStallsCost`, seed 21). The real one has a single inbox, and now so has the model.

**Still kinder.** All shards share one loop. A bell is lost only with its control packet, and takes no room on a trunk. No relay waits for a core. The session store never sits out a burst of other work. Messages that share a write cost nothing to encode.

**The fixed seeds.** CI's seeds went by the machine's cores, and were all plain. Each mode now has a fixed range.
The wide ranges failed on the same seeds with 3 cores and with many. Forty runs of all modes gave the same packets with 1 thread and 128, with the processor's FMA and AES off, and when built for `GOAMD64=v3`. Arm was not tried.

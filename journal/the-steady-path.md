# The steady path

**The problem.** Every packet took [the one send loop](one-send-loop.md): a place in a queue, the pacer, a lookup of its frame, and a plan of sends. Nearly all frames need none of that.
And the edge hid its cache misses with a prefetch in assembly, which the system is not to have.

## The design

- A slot is **steady** while it plays its target on a link with room. Its next frames join the batch whole, from what was prepared once for all viewers. Keyframes are now prepared too.
- Slots are served in their order until one is not steady, and the queue takes the rest. Both ways share the bookkeeping and the writer, so no state is kept twice.
- On a busy relay, a flush whose padding to one size costs less than a send needs no plan.
- `sys/preload` reads eight viewers' state ahead with plain loads, which the processor overlaps.
- The prepared frame has its head, so the cache of heads (92e3595a) is gone.

`TestSteadyFramesLeaveAsTheSameBytesAsQueuedOnes` plays the same frames, views and stalls to a lone viewer, whose frames are never prepared, and to one of two.

## Each change

Profiles of two relays of 200 attendees, old and new side by side, on a busy Xeon (Emerald Rapids). Figures are percent of each build's own relays, with the wide cipher.

| | Before | After |
|---|---|---|
| Choosing packets (`sendQueued`) | 4.7 | 3.2 |
| Planning sends | 1.5 | 0.7 |
| Reading ahead, with its lists | 5.0 | 5.6 |
| Sealing | 12.3 | 13.6 |
| The kernel's sends, with links' | 24.4 | 23.1 |
| Cores | 0.303 | 0.289 |

The last three rows include [the new padding](delay-only-when-busy.md).

**With no reading ahead, the steady path gained nothing.** The history's 13 lines a flush then took 2.6% of a relay, or 145 ns each: stores miss one after another, even in a loop of their own.
Loads do overlap, and cost about as much as the prefetch instruction did.

## Against 0e3df26c

**The aim was 0.65 of its CPU. It was missed: 0.91,** with the wide cipher and the new padding, at 41c8fb09. The builds ran in turn on a 32-core EPYC (Zen 3). `harborline` was cut to 19 s with no faults, and `big-relay` to 20 s.

| Each cell has seeds 31 and up | 0e3df26c | New |
|---|---|---|
| `harborline`: relays' cores | Void, 12.5, 12.4 | 11.4, 11.1, 11.5 |
| Switch excess p99, ms | Void, 491, 423 | 401 with one miss, 335, 403 |
| Asked-layer share; overhead | 0.983 to 0.986; 1.17 | 0.987 to 0.992; 1.23 |
| `big-relay`: cores; switch p99, ms | 4.07, 3.80; 103, 134 | 3.68, 3.62; 144, 104 |
| Crowded machine: joins refused | 307, 562, 372 | 121, 66, 163 |
| Its stage share; violations | 0.91, 0.96, 0.95; 0, 0, 27 | 0.94, 0.90, 0.93; 0, 7, 186 |

No valid run of the first two broke a promise. Six earlier runs of `harborline`, and six of `short-of-cpu`, were void, since the host withheld CPU.
The crowded machine lets more people in, and serves them worse.

`short-of-cpu` at 0.5 then ran side by side on five cores of a busy machine. Frozen time was the same, **but the new build broke promises more often.** That is not traced.

| Seed | Against | Frozen seconds, old and new | Violations |
|---|---|---|---|
| 31 | 0e3df26c | 198, 194 | 334, 2,629 |
| 32 | 0e3df26c | 172, 170 | 354, 1,681 |
| 33 | The commit before this work | 139, 134 | 0, 2 |

## The floor

A flush now reads about 150 cache lines ahead, for 4% of a relay. So a line costs under 0.03%.

| Not built | Would save | Estimate |
|---|---|---|
| History by frame, in records of 48 bytes | 5 lines, and 15 of 26 stores. But a resend marks one packet, so it would split records. | 0.5% |
| One line for each steady slot, apart from the slot | 60 lines, and some stores. Every reader of a slot or cursor would first have to bring it up to date, and a cursor that lags sends a packet twice. | 2.5% |

At full size the flushes are 54% of a relay: about 22 in the kernel, 15 sealing, 4 reading ahead and 13 all logic, with reviews, starts and thin lines.
So flushes with no logic at all would leave over 0.8 of today's CPU. The rest is links, reads, signalling and wakes.

## Wrong guesses

- That a lean sender's 236 to 295 µs a viewer and second could be had. It has no thin lines, changes of view or repairs.
- That writing all of a flush's records before sealing would overlap their misses.

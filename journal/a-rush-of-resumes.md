# A dead neighbour's 1,350 clients

**Problem.** `harborline-large.yaml` broke `resume_3s` on two seeds of three, and its worst resume took 2.8 to 3.6 s. The aim is 2 s.

**Method.** That scenario on a 32-core AMD EPYC, cut to 12 s and one crash. A throwaway patch timed each client's steps, and profiled the survivor.
Each figure is one run. The host withheld from 0.2 to 48 core-seconds of a run, which matters as much as most changes do.

## Where the time went

Seconds after a client saw its relay close, in the runs before any change. The spare connection leaves nothing to detect or dial.

| Until | Median | Last |
|---|---|---|
| The join is answered | 0.4 | 0.8 to 1.0 |
| The session has been read and saved | 0.7 | 1.4 |
| DTLS is done | 1.0 to 1.3 | 1.6 |
| A stream plays | 1.6 | 2.6 to 2.8 |
| A frozen stream plays **on the other relays** | 0.9 to 1.3 | 2.6 |

We had suspected DTLS. It costs 0.8 ms of CPU and a join 0.55 ms, so the rush is 1.8 core-seconds. Media took 4.6 in the same 3 s.

**The floor.** The survivor gets 3.5 to 4 cores of the full machine. Its own viewers take 1.5, and the newcomers 0.75 on average while they arrive.
So the last is connected after 1.0 to 1.4 s. A phone's round trips add 0.3 s.

## Causes, and what was kept

| Cause | Change |
|---|---|
| Moved senders queued among the viewers. The whole meeting waited for them, and then for the keyframe gate. | Senders' joins go first. |
| A turn read 256 packets, however long it was. The port dropped up to 12,000. | A socket is read for a slice. Only one later run showed drops, on a busy host. |
| The port remembered 32 unverified checks, so a hello behind more was lost for 200 ms. This is from reading the code. | It remembers one for each client. |
| A ping that was read with its join waited with it. Up to 450 clients took the relay for dead, and went abroad. | Such a ping passes. |
| A move was dated when its join left the queue, so a viewer with no marks could not use the keyframe that came meanwhile. | It is dated when the join was read. |
| The first loop was one of nine on four threads, and read and decoded every join. | Spares are read by the shards' workers. Joins get a slice for each worker. A rush gets a thread for each loop. |

| Build | Withheld | Last answer, s | Displaced p99 / worst, s | Others' worst, s | Violations |
|---|---|---|---|---|---|
| The first three changes | 13, 23, 9 | 2.8, 2.5, 2.1 | 3.5 / 4.1, 3.2 / 4.3, 2.9 / 3.5 | 3.6, 1.0, 3.4 | 832, 319, 64 |
| The first five, and reads before joins | 48, 11 | 3.1, 2.2 | 4.0 / 4.9, 2.5 / 3.5 | 2.7, 1.0 | 2,174 (void), 7 |
| The first five, and spares on the shards | 35 | 3.9 | 4.8 / 5.6 | 2.1 | 4,946 |
| That, and handshakes wait until no join does | 1 | 1.6 | 2.6 / 3.7 | 0.8 | 6 |
| Or **all threads in the rush** | 0.5 | 1.7 | 1.9 / 2.6 | 1.6 | 0 |
| Or **five slices for joins** | 0.3 | 1.4 | 1.8 / 2.5 | 1.1 | 0 |
| All three | 0.2 | 1.2 | 2.0 / 2.6 | 1.0 | 0 |

**The first fixes made it worse.** The overflowing port had held the handshakes back, and so left the CPU to the joins. Once newcomers played early, their media starved the rest of the queue.
Reading every socket before any join starved it further, since those who wait go on pinging.

All threads at all times were tried too. A relay then waits longer for cores, calls itself overloaded, and turns newcomers away in calm time.

## Result

The scenario cut to 25 s, with both its crashes. The earlier build has [only whole runs](twelfth-runs.md#two-relays-a-region), on a quiet host, so the two are not measured alike.

| Seed | Withheld | Last connected, s | Displaced p50 / p99 / worst, s | Worst but for phones, s | Others' worst, s | `resume_3s` |
|---|---|---|---|---|---|---|
| 104 | 15 | 1.6 | 1.05 / 1.8 / 3.2 | 2.1 | 1.5 | **3** |
| 105 | 38 | 2.5 | 1.16 / 2.7 / 3.9 | 3.5 | 2.7 | **17** |
| 106 | 1 | 1.6 | 1.05 / 1.7 / 2.5 | 1.8 | 1.8 | 0 |

**Both aims are still missed.** Phones play a second or more after the last client has connected, and that is not traced. With free CPU, in the simulator, they are back within 1.64 s on 12 seeds.
One such run of `harborline.yaml` had 90 core-seconds withheld. It was void, and had 41 violations.

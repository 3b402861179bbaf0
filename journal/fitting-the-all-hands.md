# Fitting the all-hands on one machine

**Problem.** 48 relays, 12,000 clients and the shaper must share 32 virtual cores. The first full-size run took 19.4 cores
for relays and 11.5 for the lab, fell behind at about 8,000 attendees and never recovered. A bare sender and reader need
9 cores for the same packets, so we had expected room.

Runs below are `harborline.yaml` without its events, cut to 8 to 20 s, one run each unless said, on a machine that had 0.2
to 5 cores of other work. Per-packet costs moved by 10% between runs of one build, so small gains are not proved.

## Where the time goes

At 4.4 million packets a second, in cores, from `perf` on the whole machine:

| Relays, about 15 | | Crowd, about 11 | |
|---|---|---|---|
| Kernel send path, with loopback delivery | 4.8 | Kernel receive | 1.9 |
| SRTP | 2.3 | SRTP | 2.4 |
| Slots, history, estimates | 1.9 | Client and audit logic, mostly cache misses | 4.0 |
| Links and cascade | 1.8 | Sending feedback | 1.3 |
| Reading feedback | 1.1 | Signalling, runtime | 1.2 |
| Signalling, sessions, runtime | 2.7 | | |

The shaper takes 1.2 more. AES-GCM costs 380 ns a packet here against 260 alone, so the virtual cores are probably halves.
Each speaker switch adds about 5.5 core-seconds: 1.2 of WebSockets, 0.7 of saving views, the rest keyframes and the crowd's
answers. With 5 to 7 cores spare, the machine is saturated for 0.5 to 0.8 s of every 2 s. That, and not the network, sets the
full-size switch figure.

## What helped

| Change | Result |
|---|---|
| Flush the send buffer at 16 kB, pad packets in a region to one size, huge pages, calmer reviews, all together | 16.5 to 14.8 relay cores; switch p50 846 to 303 ms |
| All changes up to there, on a quiet machine, three alternating runs | 20.3, 18.5, 18.5 to 15.7, 16.8, 16.8 cores; all six void |
| Tiles with every second stage frame while a shard is pressed | `sendmmsg` 1.65 to 1.42 cores on a quarter of the cluster; tiles wait up to 85 ms |
| The crowd's routine sweeps give way to answers | Crowd lag p99 337 to 72 ms |
| Answering a floor notice before reading the socket's backlog | Request lag p99 143 to 59 ms |
| Crowd and relays on separate cores | The first full-size runs with no violation |

## Overload fed itself

Three mechanisms turned lateness into more work. Each was found by counting why slots stopped.

- A pacer saved up only 2 ms, so a thin last mile that was visited late got a third of its rate. It now saves 40 ms while
  packets wait.
- Send times are taken before the send. On a starved thread they are early, a fast line looks slow, and the stage starved the
  tiles until they fell off the cache and asked for keyframes. Base layers now go first when tiles are overdue.
- A replay that began at a keyframe 1.2 s old fell off a 1.3 s cache. Whole frames are kept for 1.9 s.

## What did not help, and wrong guesses

| Try | Result |
|---|---|
| Pace fast lines at half their best burst rate | Early send times inflated the rate, and 25 Mbps lines overflowed. Arrival spread is used instead. |
| Huge pages, side by side | 5% for relays, nothing for the crowd |
| CRC-32 IEEE for the lab's checksum | 0.57 cores against Castagnoli's 0.46. XXH3 takes 0.3. |
| Fewer reports from fast last miles while pressed | We expected 1.4 cores and measured about 0.4. It stayed. |
| Stage frames in pairs under heavy pressure | 8% fewer sends and no less CPU. We had taken the cost to be per send; by then it was mostly per byte. Not kept. |
| Sweeping the crowd's sockets every 200 ms instead of 100 | No measurable gain |
| The crowd at a higher priority than the relays | Valid runs, but relays stalled for over 400 ms, links died falsely, and switch p50 went from 268 to 696 ms |
| One crowd loop per core | Lag p99 1,188 ms as soon as anything else ran |
| `nice` for other work on the machine | No effect across sessions: the kernel shares by autogroup |

We did not write AES-GCM for VAES, which would save about 3 cores: hand-written cryptography is too high a price. We did
not raise the lab's limits on its own lag. We did change when a client counts as due: one that has only routine feedback
to send is due after 600 ms, not at its next sweep.

## The lab's own mistakes

- A client was counted as due from its last sweep, before the notice that made it due had come. That charged the crowd with lateness
  that it never had. It now counts from the notice.
- `base_last` took anybody who played a source as proof that its base layer could be decoded, also one who played only a higher layer.
  The proof is now for each layer. [The independent check](independent-check.md) reviewed both changes.
- A change of sources waited behind a client's media, as floor notices once had. It is now answered first.

All that left the full size void, with a switch excess of 185 ms at p50 and 764 at p99. [A busy machine](a-busy-machine.md) and
[one loop to a core](one-loop-to-a-core.md) go on from there, and [the baseline](baseline.md) has the whole runs.

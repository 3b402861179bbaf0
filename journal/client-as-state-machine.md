# One client core for applications and for the lab

**Problem.** The lab must measure the client that users get, 12,000 times over, at about 5 million packets a second.
Earlier measurements put a goroutine per socket at 4.0 cores for that load before decrypting, and sweeping loops at 1.3.

**Options.**

- A client with its own goroutines, and hooks for the lab. Not built: every packet would need a lock or a channel, and
  arrival times in the past do not go with real timers.
- Only the media path as a state machine, with signalling on goroutines. Not built: the marks of a failover must be
  taken between the last packet of one connection and the join of the next, which then needs a lock on the media path.
- The whole client as a state machine (`internal/clientcore`), with two drivers. Chosen. Failover is then tested on
  virtual time, and the simulator runs the same code.

**Measured** on a shared 32-core machine:

| What | Cost |
|---|---|
| An in-order packet after decryption, with its share of the feedback (`BenchmarkInOrderPacket`, one client, warm cache) | 99 ns, no allocation |
| A connected client with 9 slots and 14 known relays, before media, without its driver | 10.6 kB of heap |
| A switch (floor notice, view, acknowledgement) | 1.3 µs, or 8.8 µs with `encoding/json` |

JSON is most of a switch. At 12,000 clients it is about 90 ms of CPU over all loops, and has not been optimised.

**Repair.** A slot does not know its first sequence number, so it asks backwards, four packets at a time, until it finds
a keyframe's start or the packet after its mark. A keyframe, or a packet whose origin follows on, does not wait for the
gap before it.

**What was wrong at first.**

- The relay sends keyframes right behind its last DTLS flight, and the client's keys come from another goroutine.
  Those packets were dropped. The client now keeps up to 256 of them.
- A sender had no congestion control. It now uses the relays' estimator and allocation. Its first probes were copies of
  media, to fill large packets; they became plain padding once the estimator counted a train in bytes.
- Clients that only send hung up on a `hello` that said `full`, though that limit does not count them.

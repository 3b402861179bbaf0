# Overload and bad input: what a critical reading found

The first limits were tested with bare WebSockets and nobody watching video. We read the relay again for anything
that one client could make unbounded, and wrote `internal/e2e/guard`, where a meeting plays across a trunk during each abuse.

## Faults

| Fault | How we knew | What we did |
|---|---|---|
| One join could cost a minute of CPU: a payload type repeated 30,000 times beside a 120 KB `a=fmtp` | Reading the parser; a test then took 62.6 s | Each type is read once: 0.01 s |
| A copy of a client's ICE check, from any address, drew its media there; enough copies pushed out its real path | With the fix removed, the viewers behind the meddler stop | Checks that have been seen are ignored from other paths |
| Asking for a source of a meeting with the same 16-bit key, and leaving, froze that meeting's viewers on the shard | With the fix removed, they stop | A meeting removes only the sources that it lists |
| Connections with no token could hold every handshake place, 10 s at a time | With the fix removed, a real join is refused | The oldest makes room after 1 s |
| WebSocket pings, signalling bytes, plain HTTP connections, new sessions, sources, rulings and ICE-TCP packets had no limit | Reading | Each has one: `docs/limits.md` |
| A drained transit gateway cost 700 ms of picture | A new test asked for 500 ms. The far end's need reached the successor before the source's entry, and was dropped | It waits for the entry: about 220 ms. Seeds 1 to 150 fail in the same three places as before, with 1.6% more keyframe requests |
| Gateways kept 2.3 MB more heap after a 6-minute soak, other relays 1.2 to 1.4 MB | That soak failed; the profile showed the repair rings at their peak size | Rings shrink when nearly empty: 0.7 to 1.1 MB on all, after 20 minutes |

## What a sender can cost

6,000 small packets a second, in cores, before jumps were limited:

| Pattern | Its home | The far relay |
|---|---|---|
| Plain | 0.12 | 0.08 |
| Numbers jump by 250 | 0.15 | 0.10 |
| One frame of 8,000 packets after another | 0.21 | 0.15 |
| Numbers jump by 8,000 | 0.28 | 0.23 |

We limited jumps, and left endless frames: the cache's 8,192 packets bound them.

## When to refuse joins

| Threshold | Viewers on an eighth of a core | Cores used | p99 frames behind |
|---|---|---|---|
| 0.9 | 118 | 0.117 | 3 |
| 0.8 | 106 | 0.126 | 2 |
| None | stopped at 250 | 0.135 | 68 |

Each is one run on a busy machine. We expected the cores used to fall with the threshold, and they did not. Probably
the loop makes larger batches as it gets less time; we did not trace it. So the runs show that the refusal comes
before the picture suffers, and not how much room is left. We kept 0.8 for the sake of failovers, which are never refused for load.

Go sets `GOMAXPROCS` to at least 2 under a quota, so the load is now taken against the quota itself. That is tested
only with made-up control group files.

## Wrong guesses

- A slow leave seemed to make the Go client fail over. It does not: the relay answers pings meanwhile. A test holds
  that, and the two-relay scenario in which we had seen it showed no failover during a leave.
- The first test of a sender over its rate counted bytes at a viewer that sent no feedback. In a similar run such a
  viewer got 7 KB, so the test could hardly fail. It counts on the trunk now: 25.5 MB sent, 7.6 MB carried.
- `FuzzAnswer` twice ended with "context deadline exceeded" and no failing input. We suspected a slow input, but the
  slowest in its corpus took 6 ms. With minimising bounded by count and not by time, it ran for 30 s and passed. Looking is how we found the first fault above.

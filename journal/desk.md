# What a connection costs, and what its replies wait for

The desk was the WebSocket side of a relay. It is now `internal/signal`, and runs [on the relay's loop](signalling-on-the-loop.md).

## Problem

At each speaker switch every attendee gets a notice, sends a view and gets an acknowledgement. A relay with 250
attendees must stay under 100 MB, and a client that stops reading must not hold up a shard.

## Choices

- **One goroutine a connection.** The HTTP handler returns after the upgrade, and a writer runs only while something
  is queued. On one-relay.yaml the relay has 271 goroutines for 259 clients, and 3.8 MB of stacks. A permanent writer
  was not built; it would nearly double the goroutines. Signalling is below 2.5% of that run's CPU profile.
- **Small buffers.** The HTTP server's two 4 kB buffers were 3 MB of a 29 MB heap. They are now 768 bytes each.
- **The answer never waits for a disk.** A source's id is a hash of its session and kind, and its incarnation is a
  counter in the resume token. Both are known at once, so a sender's media restarts even without a majority.
- **An expired entry token may resume.** Accepting any genuine expired token with any resume token would let a former
  speaker borrow a new audience session. So the resume token is sealed to its holder's subject and role.
- **Senders are counted apart** from `max_attendees`, so that a full relay does not shut out a speaker.
- **The collector runs at 50%.** Two runs each of one-relay.yaml, all four at once on a busy machine:

  | `GOGC` | Peak resident MB | Attendees a core |
  |---|---|---|
  | 100 | 91, 86 | 520, 520 |
  | 50 | 70, 69 | 519, 519 |

## What failed

A stalled reader was first cut off by cancelling the context of the connection's read. The WebSocket library acts on
that only during a read, so a cancel between two reads left the writer stuck and the socket open. The test with a
stalled reader hung, which showed it. The desk now keeps the TCP connection and sets a deadline in the past.

## Not tried

The socket readers reserve 6 MB of heap for receive offload. Little of it should become resident, but it counts
towards the collector's target. Mapping it outside the heap might save a few MB.

# Signalling as a state machine

**Problem.** The WebSocket side of a relay, then called the desk, had a mutex for each connection, timers, and callbacks on four
kinds of goroutine. The simulator could not run it, and had a copy of 410 lines. The copy had drifted: it acknowledged another view with the same
version, which the desk refuses; it listed eight relays of each far region where the desk lists two; and it knew no limit.

**Choice.** Package `signalling` holds the logic, and `server` drives it. The stores and shards are interfaces whose methods do not block.
Each callback that the machine hands them only posts a task, which runs in a later turn. That one rule replaced the lock of each connection,
the hold on the outbox that kept the answer ahead of the first notice, and a second look at the rulings after each join.

| Option for the driver | Outcome |
|---|---|
| One goroutine, with a channel from the readers | Not built. Each request would wake a second goroutine, and the queue needs a bound of its own. |
| One lock. A reader decodes its message and then calls the machine; one goroutine takes what was posted. | Built. A request costs no hop, and a slow turn stops the readers, so TCP pushes back. |
| Shards and stores take that lock too | Not built. A join reads its SDP under it, and a shard must not wait for that. |

After a turn each client with something due gets one write, with all its frames in it. A goroutine still makes that write, since it
can block and may be under TLS. A driver on one epoll loop would need no change in the machine.

Deadlines are fields, and one sweep over all clients serves them, at most every 20 ms and only when one may be due. A heap would cost
an entry for each request, nearly all of which are answered long before their deadline.

Every saved request now has the same deadline, counted from its arrival. Before, there were three cases, for a resume, for a request that
had lain unread while the relay fetched its rulings, and for the rest.

**A mistake.** The first `Close` stopped the loop and then waited for the readers. A host who is owed a ruling's reply is closed only after
that reply, which comes through the loop, so it could have waited for ever.

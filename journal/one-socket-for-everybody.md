# One socket for everybody, on a stock kernel

A relay sends to all its clients from one socket, and to all other relays from another. Whatever one peer does to that socket, it does to all.

## Dead neighbours

Linux charges a packet to its socket until it has left the host. One for a dead machine on the same subnet waits up to 3 s for an answer to ARP, and each
such peer may hold 208 KiB. That is half of a stock send buffer. With twelve dead peers and a living one, 3,300 of 3,900 packets were refused, and each
flush also stalled its loop for 20 ms.

| Way out | Why not |
|---|---|
| A larger buffer | It needs root, and only moves the limit, to about 80 dead peers. |
| Stop sending to a peer after `IP_RECVERR` reports it unreachable | The report comes after the 3 s. That option also lets any client's ICMP error fail the next send to anybody. |
| Send less to silent peers | Links and clients would each need the rule, and enough dead peers still add up. |

None of those was built. Instead, a socket that is full is left to hold its packets, and a fresh one on the same address takes over the sending. A
one-instruction filter keeps all that arrives going to the first. The same test now loses nothing. It also removed the only place where a loop could block,
and the size of the send buffer no longer matters. A socket that never fills never shares its address.

The price is that a saturated interface no longer pushes back. Its queue drops instead.

## Counting those drops

`IP_RECVERR` would report a drop at the tail of a queue to the sender. But the usual discipline, `fq_codel`, drops later, at the head, and tells nobody. So the
relay asks the kernel for the disciplines' own counts. They are the whole host's, which is also what an operator has to fix.

## Offload

A failed segmented send used to turn offload off, unless the error looked like a narrow path's. The kernel's source shows that no error can be told apart: older
kernels say `EINVAL` for any path that is too narrow, and `EIO` for any one that goes through IPsec. Offload now stays on, and a run that fails is sent again singly.
On a host where it always fails, that wastes one system call for each run. We did not measure that cost.

## The receive buffer

It cannot be made up for without privileges. More sockets would spread clients, but a trunk is one peer, and so reaches one socket. The relay says what to set.

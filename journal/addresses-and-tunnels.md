# A host's addresses, and its tunnels

A relay read its addresses once. After its host's address changed it stayed ready, and offered the old one.

| Option | Outcome |
|---|---|
| Exit, and let the supervisor restart it | Not built. An address that flaps would cost every session on a wildcard socket, which needs no restart. |
| Bind a socket to see whether an address is local | Not built. Hosts with HAProxy often set `ip_nonlocal_bind`, and then every address is. |
| **List the host's addresses every 2 s, and look its names up every 10 s** | Chosen. |

An advertised address that the host never had is taken to be a NAT's, and nothing can be known of it. One that it had and has lost is no longer offered.
A relay with none left, or with a socket on a lost address, is unready and counts as stranded, so that its clients move. It recovers by itself if the address returns or its name follows.

Links leave from the advertised address where the host has it. Replying from the address that a peer wrote to would also cover a second address behind a NAT, but not the first packet.

Behind NAT64 only DNS knows the way to an IPv4 relay, so its name is offered as a candidate after its addresses. The Go client resolves none, and takes the address that its WebSocket reached.

## Wrong checksums through a tunnel

When the host's own NAT rewrote a segmented send, and it left by a TUN device, every packet had a wrong checksum and the send reported success.
Both are needed. The kernel's code was not traced. The guess is that it leaves a partial checksum in a packet that is marked as having a whole one, and NAT corrects it in the wrong direction.

| Option | Outcome |
|---|---|
| A setting that turns offload off | Nobody would know to set it. |
| Turn it off when the advertised address is not local | That is every cloud host, and misses a redirected port. |
| Ask the kernel for each destination's device | The question about checksums takes a lock that can be held for long, and this is the forwarding loop. |
| **List the routes of devices with no checksum offload, aside, every 5 s** | Chosen. Runs to those destinations leave singly. |

Ordinary network cards, veth and loopback all have checksum offload, so there the list is empty. A host whose default route is a tunnel sends everything singly, even what a narrower route takes elsewhere.

The host's own addresses are left out of that list. A tunnel's route covers them too, which [made relays 3.8 times as dear](runs-on-many-hosts.md#25000-with-sound) for clients on the same host.

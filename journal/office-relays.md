# Office relays

**Problem.** [Rationing](shared-lines.md) keeps an office's line from collapsing, but 800 viewers on 200 Mbps still get only sound and a small stage.
An ordinary relay inside cured that. It needed the cluster key, a NAT that keeps ports, a certificate and one of 24 regions, and Chromium would not open a WebSocket to it from a public page.

[The page of earlier measurements](earlier-measurements.md#office-relays) has the figures. The invariants are in package `office`.

## Only media moves

| Option | Why not, or why |
|---|---|
| A member of the mesh with fewer rights | Every rule about tickets, votes and cells would need an exception, and each relay would hold 300 more in its roster. |
| A special client that forwards | It gets one rewritten layer of each source, so the trunk would be built again inside the client protocol. |
| Signalling on the box | It needs a certificate, a browser permission, and the key that also makes tokens. |
| **A leaf on a link, with its viewers' signalling left in the region** | It reuses `link`, `feed`, the cascade's cache and the shards as they are. ICE to a private address needs no permission. |

Only the last was built.

## A link to every near relay

The first design had one parent and a standby, and sent the office's viewers to the parent. That puts 800 WebSockets on one relay, makes its death everybody's, and needs a new way to steer clients that resume.
Instead a box links to up to 64 relays, and each attaches its own viewers. Placement, spares and failover then work unchanged. An idle link has the long lease, and three heartbeats a second.
We guessed that this was enough. But the parent's link still sent a probe every 300 ms, which kept it from resting: 45 packets a second. `Link.SetIdle` brought that under 15.

The parent no longer knows who watches. A datagram from the viewer's relay would fail in a partition, and a dated pass needs clocks that agree. So relays sign the parent's nonce.
A pass is given when a viewer is offered the box, before its media connects. So a box must not be able to choose its address: a handshake proves it, and a link follows only a change of port.

## A change of speaker

A floor notice from the box would cross the line three times, and the view that answers it twice, before the box could ask for the new layer.
So the viewer's relay tells of the floor itself, and a box wants of the next speaker what its viewers name of this one. Those who ask by name then wait as long as those who follow: 48.5 against 48.1 ms at the median, simulated.
The two were not measured apart.

## When a box dies

Its viewers come to the line all at once, with keyframes. Left to find the limit, 16 viewers offered a line 7.7 Mbps over 15 s, of which it carried 5.3.
The parent has measured the line, so relays now start the ration from that figure, and over 99% is carried.

At first a draining box gave up the lead at once. Its own viewers then lost tiles that the other box had never had. It now leads until it exits, and the next keeps its parent.

## Messages

They are JSON, deflated a turn at a time, and not tagged fields as in the mesh. An attachment has some 50 fields, which a second codec would have to follow. A fixture holds their names still.

## What went wrong in measuring

The lab kept an office on one loop, which cannot play 800 viewers: two runs were void. A large office with relays is now spread over loops that share its queue.
On six cores of a busy machine, one run then held every promise. In the one before it the box ran short of CPU at 470 viewers, shed layers for 15 s, and took nobody meanwhile, so the rest lost tiles on the line.

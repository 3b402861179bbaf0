# What we took from production cascades

We read how Jitsi, LiveKit, mediasoup, Janus, Galene, Signal, atm0s and moq-relay build trees and merge
feedback, and the protocols behind them (PIM, Babel, BFD, PGM, RFC 8681). None that could be inspected keeps
all five promises by default: three of four open cascades push every layer between servers, and their
failure timers are 10 to 45 s.

| Lesson | Seen in | What we did |
|---|---|---|
| One copy per relay pair is not one per trunk: six relays fetching 64.5 Mbps each fill 400 Mbps | Jitsi's mesh; moq-relay's tie after the fact; PIM Assert elects only after duplicates | One active link per trunk, elected before any media flows ([gateways](gateway-election.md)) |
| Path lists alone allow transient loops | Babel | Link state for routes, and guards in forwarding that hold whatever the routes say |
| Detect failure between neighbours, in under a second | BFD, XRON | 400 ms of silence; idle standby links, so takeover needs no handshake |
| Subscribe to "the speaker" | Meet's virtual streams | Demand that names the floor ([trees](trees-and-demand.md)) |
| One request per loss per hop | PGM | Repair on link sequence numbers |
| Sliding windows add less delay than blocks | RFC 8681 | Sliding-window parity, for resends too ([repair](trunk-repair.md)) |
| Limiters with exceptions leak; requests must name what they want | Jitsi, mediasoup, atm0s; Janus and MoQT for the cure | One gate at the sender's home, no exceptions; a request names a sequence number, and dies when a keyframe has passed it |
| Keep the queue in the sender | SCReAM | A priority queue and pacer on each trunk |
| Logic takes packets and time | Signal, str0m, etcd raft | State machines under thin drivers |

What we did not take:

- **A 5 s linger on removal** (LiveKit, moq-relay). With a new speaker every 2 s that keeps two and a half
  unwatched 1.5 Mbps streams on every trunk. Ours is 200 to 300 ms.
- **A live standby tree** (MoFRR). It is a second copy by design.
- **A central controller** (Jicofo, LiveNet, XRON). It would be one more thing that must fail over within 3 s.
- **QUIC between relays.** Its congestion control reads 1% random loss as congestion, and it would hide the
  media header that the audit reads. The control stream that we needed instead is about 150 lines.

package cascade

import (
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// A new incarnation's first packets may overtake its entry. So many are held, for so long.
const (
	maxEarly  = 128
	earlySpan = 500 * time.Millisecond
)

// A packet that overtakenBy later ones have passed has waited for a repair, and is holding them up.
const overtakenBy = 2

type earlyPacket struct {
	header  wire.MediaHeader
	payload []byte
	from    *neighbour
	at      mono.Time
}

// ingest takes a packet from a sender whose home this is.
func (n *Node) ingest(now mono.Time, packet *media.Packet) {
	if e := n.ownEntry(packet.Source); e != nil && e.Incarnation == packet.Incarnation && len(packet.Payload) <= media.MaxPayload {
		s := e.source
		trail := wire.Trail{Entry: uint8(n.Mesh.Self().Place), Floor: s.hasFloor() || now < s.floorUntil}
		n.accept(now, s, cached{Packet: packet, trail: trail, at: now})
	}
}

func (u *upper) Media(now mono.Time, peer *mesh.Peer, header *wire.MediaHeader, payload []byte) {
	n := (*Node)(u)
	if s := n.sources.Get(header.Source); s != nil {
		n.receive(now, s, n.neighbour(peer), header, payload)
	}
}

func (n *Node) receive(now mono.Time, s *source, from *neighbour, header *wire.MediaHeader, payload []byte) {
	if s.entry == nil || header.Incarnation != s.incarnation&wire.IncarnationMask {
		if len(s.early) < maxEarly {
			s.early = append(s.early, earlyPacket{*header, payload, from, now})
		}
		return
	}
	packet := &n.packets.Take(1, 128)[0]
	*packet = media.Packet{Header: header.Header, Payload: payload}
	packet.Incarnation = s.incarnation
	arrival := cached{Packet: packet, trail: header.Trail, at: now}
	arrival.from.add(from)
	if from.OnTrunk() {
		arrival.trail.Entry, arrival.trail.Hops = uint8(n.Mesh.Self().Place), 0
	}
	n.accept(now, s, arrival)
}

// accept forwards a packet at once, in whatever order it came, but only the first time.
func (n *Node) accept(now mono.Time, s *source, arrival cached) {
	st := &s.streams[arrival.Layer]
	c := st.add(arrival)
	if c == nil {
		if first := st.at(arrival.Seq); first != nil {
			first.from.merge(arrival.from)
		}
		return
	}
	for _, b := range s.branches {
		m := &b.marks[c.Layer]
		if !s.serves(b, c.Packet, c.trail.Floor) || !m.had.lacks(c.Seq) {
			continue
		}
		if c.trail.Replay {
			if (m.from != 0 && c.Seq >= m.from || c.Seq <= m.had.after) && s.mayReplay(now, b.peer, c) {
				n.send(now, b.peer, c, c.trail)
			}
			continue
		}
		if m.from == 0 {
			m.from = c.Seq
		}
		if n.send(now, b.peer, c, c.trail); c.Seq+overtakenBy <= st.newest {
			b.peer.Link.Hurry()
		}
	}
	if c.First && c.Key && c.Kind != media.Microphone {
		n.touch(s)
	}
	if len(s.entry.meeting.watches) > 0 {
		n.assemble(now, s, c.Layer)
	}
}

func (s *source) serves(b *branch, packet *media.Packet, hasFloor bool) bool {
	return (b.carried(hasFloor) & b.allowed).Has(packet.Layer) && !s.feeds(b.peer)
}

// send holds the guards that keep the promises while routes are wrong: a packet crosses a link
// once, in one direction, and never goes to a region or a relay that it has come through.
func (n *Node) send(now mono.Time, to *neighbour, c *cached, trail wire.Trail) {
	if c.sent.has(to) || c.from.has(to) {
		return
	}
	if to.OnTrunk() {
		if trail.Regions&(1<<to.Region) != 0 || to.Stopped() {
			return
		}
		trail.Regions |= 1 << n.Mesh.Self().Region
	} else {
		// Within MaxHops, the entry and the last hop are all the relays of this region that it has passed.
		if trail.Hops == wire.MaxHops || int(trail.Entry) == to.Place {
			return
		}
		trail.Hops++
	}
	c.sent.add(to)
	to.Link.SendMedia(now, &wire.MediaHeader{Header: c.Header, Trail: trail}, c.Payload)
}

func (u *upper) Carries(peer *mesh.Peer, header *wire.MediaHeader) bool {
	s := u.sources.Get(header.Source)
	if s == nil {
		return false
	}
	b := s.branch((*Node)(u).neighbour(peer))
	return b == nil || b.allowed.Has(header.Layer)
}

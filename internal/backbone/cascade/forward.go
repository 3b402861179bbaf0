package cascade

import (
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A new incarnation's first packets may overtake its entry. So many are held, for so long.
const (
	maxEarly  = 128
	earlySpan = 500 * time.Millisecond
)

// A packet that overtakenBy later ones have passed has waited for a repair, and is holding them up. For a stage's, one is enough.
const overtakenBy = 2

// forwarder sends demand up each source's tree, and packets down it.
type forwarder struct {
	// OnSound, unless it is nil, gets each packet that this relay takes in as a microphone's home. It must not call back.
	OnSound func(now mono.Time, room string, packet *media.Packet)

	*tables
	directory    *directory
	unaffordable media.LayerSet // for want of CPU

	// When a large meeting's speaker last sent this relay a packet, and whether more of its frame is to come.
	spokeAt  mono.Time
	midFrame bool

	packets  media.Slab[media.Packet]
	pointers media.Slab[*media.Packet]
	frames   media.Slab[media.Frame]
	wants    []congestion.Want
	granted  []grant
	takers   []*branch
}

type earlyPacket struct {
	header  wire.MediaHeader
	tickets mesh.Tickets
	payload []byte
	at      mono.Time
}

// ingest takes a packet from a sender whose home this is.
func (fw *forwarder) ingest(now mono.Time, packet *media.Packet) {
	if e := fw.ownEntry(packet.Source); e != nil && e.Incarnation == packet.Incarnation && len(packet.Payload) <= media.MaxPayload {
		s := e.source
		if fw.offAir(e) {
			marked := &fw.packets.Take(1, 128)[0]
			*marked, packet = *packet, marked
			marked.OffAir = true
		}
		trail := wire.Trail{ActiveSpeaker: s.isActiveSpeaker() || now < max(s.speakerUntil, s.expectedUntil), Late: max(0, now.Sub(packet.Arrived))}
		fw.accept(now, s, cached{Packet: packet, trail: trail, tickets: fw.Mesh.Issue(), at: now})
	}
}

func (u *upper) Media(now mono.Time, header *wire.MediaHeader, tickets mesh.Tickets, payload []byte) {
	if s := u.sources.Get(header.Source); s != nil {
		(*Node)(u).receive(now, s, header, tickets, payload)
	}
}

func (fw *forwarder) receive(now mono.Time, s *source, header *wire.MediaHeader, tickets mesh.Tickets, payload []byte) {
	if s.entry == nil || header.Incarnation != s.incarnation&wire.IncarnationMask {
		if len(s.early) < maxEarly {
			s.early = append(s.early, earlyPacket{*header, tickets, payload, now})
		}
		return
	}
	packet := &fw.packets.Take(1, 128)[0]
	*packet = media.Packet{Header: header.Header, Payload: payload}
	packet.Incarnation = s.incarnation
	fw.accept(now, s, cached{Packet: packet, trail: header.Trail, tickets: tickets, at: now})
}

// accept forwards a packet at once, in whatever order it came, unless it is too late to be of use.
func (fw *forwarder) accept(now mono.Time, s *source, arrival cached) {
	if arrival.trail.Late > wire.MaxLate {
		return
	}
	arrival.trail.Express = s.entry.meeting.heads.total >= expressAudience
	st := &s.streams[arrival.Layer]
	c := st.add(arrival)
	if c == nil {
		return
	}
	if fw.OnSound != nil && c.Kind == media.Microphone && fw.isHome(s) {
		fw.OnSound(now, s.meeting, c.Packet)
	}
	takers := fw.takers[:0]
	for _, b := range s.branches {
		if !b.takes(c) || b.holdsBack(now, c) {
			continue
		}
		takers = append(takers, b)
		if m := &b.marks[c.Layer]; !c.trail.Replay && m.from == 0 {
			m.from = c.Seq
		}
		if !c.trail.Replay && (st.newest-c.Seq >= overtakenBy || c.Seq < st.newest && (c.trail.ActiveSpeaker || c.Layer == protocol.High)) {
			b.peer.Link.Hurry()
		}
	}
	fw.deal(now, c, takers)
	fw.express(now, s, c, takers)
	clear(takers)
	fw.takers = takers
	if c.First && c.Key && c.Kind != media.Microphone {
		fw.touch(s)
	}
	if st.recalls && c.trail.Replay && (c.Seq < st.next || c.trail.Late > soundStale) {
		fw.tellRecorders(now, s, c)
	}
	if len(s.entry.meeting.watches) > 0 {
		fw.assemble(now, s, c.Layer)
	}
}

// takes reports whether a packet that has just come is of use to a branch, and may go there.
func (b *branch) takes(c *cached) bool {
	return b.marks[c.Layer].wants(c) && (b.carried(c.trail.ActiveSpeaker) & b.passes()).Has(c.Layer) && c.tickets.Has(b.peer.Ticket())
}

// wants takes all from the mark on, whatever the branch is said to have: a position leaves out what came before the
// stream's first packet, such as its keyframe. The tickets see to it that nothing goes twice.
func (m *mark) wants(c *cached) bool {
	return m.from != 0 && c.Seq >= m.from || m.had.lacks(c.Seq) && (!c.trail.Replay || c.Seq <= m.had.after)
}

func (u *upper) Carries(peer *mesh.Peer, header *wire.MediaHeader) bool {
	s := u.sources.Get(header.Source)
	if s == nil {
		return false
	}
	b := s.branch((*Node)(u).neighbour(peer))
	return b == nil || b.passes().Has(header.Layer)
}

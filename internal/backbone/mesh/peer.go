package mesh

import (
	"errors"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
)

// The first byte of a message says what it is, and tagged fields follow. An unknown kind is ignored.
const (
	kindGreeting = iota
	kindStatus
	kindAdvert
	kindIDTable
	kindDeath
	kindReading
	// FirstUpperKind and above belong to the Upper layer.
	FirstUpperKind = 16
)

var errStranger = errors.New("hello is between relays that this cluster file does not link")

// Peer is one link to a neighbour. The next link to that neighbour is another Peer.
type Peer struct {
	*Relay
	Link *link.Link
	// Ways is the regions and relays that this link is the next hop to.
	Ways Tickets

	mesh      *Mesh
	linkID    uint16
	trunk     *trunk // nil inside the region
	since     mono.Time
	ended     bool      // it is among the mesh's peers no more
	ranOut    mono.Time // its last packet before this relay overslept its lease, or zero
	known     bool      // to the Upper layer
	carrying  bool      // on a trunk: both ends have offered, and it has not retired
	told      []uint64  // the versions that it has, by the records' numbers
	idTable   *idTable
	idMapping idMapping
	calledAt  mono.Time // see watchNeighbours

	// On a trunk:
	mine, theirs greeting
	greeted      bool
	greeting     []byte    // theirs, as it came
	held         [][]byte  // the Upper layer's messages that have come ahead of this end's offer
	doubtedAt    mono.Time // since when both ends have lacked some of their neighbours; see mustWait
	heldUntil    mono.Time
	joins        uint64                       // see crossing
	inherited    congestion.InheritedEstimate // once it has retired
	stepEnds     mono.Time                    // of a handover, or zero
}

// OnTrunk reports whether the neighbour is in another region.
func (p *Peer) OnTrunk() bool { return p.trunk != nil }

// Active reports whether the other end, too, has taken the link to carry media.
func (p *Peer) Active() bool { return p.carrying }

func (m *Mesh) dial(now mono.Time) {
	for _, relay := range m.roster.regions[m.self.Region] {
		if relay != m.self && m.peerOf(relay) == nil {
			m.open(relay)
		}
	}
	for _, t := range m.trunks {
		m.tendStandbys(now, t)
		m.spreadIdle(now, t)
	}
}

func (m *Mesh) receiveHello(now mono.Time, packet []byte) {
	hello, err := link.ParseHello(packet, m.config.Keys)
	if err != nil {
		m.warn(now, packet, err)
		return
	}
	relay := m.roster.byID[hello.From]
	if relay == nil || relay == m.self || hello.To != m.self.ID || relay.Region != m.self.Region && m.trunkTo(relay.Region) == nil {
		m.warnOfStranger(now, packet)
		return
	}
	t := m.trunkTo(relay.Region)
	if t != nil && (!m.warm || m.unknown || now.Sub(m.lastSettle) > link.Lease) {
		return
	}
	if t == nil {
		m.detector.survey.dialledAt = now
	}
	half := m.half(relay)
	reply, secrets := hello.Respond(half)
	if reply != nil {
		m.config.Transmit(relay.ID, reply)
	}
	if secrets == nil {
		return
	}
	delete(m.halves, relay.ID)
	relay.refusedUntil = 0
	if old := m.peerOf(relay); old != nil {
		m.remove(now, old)
		m.doubt(relay)
	}
	peer := &Peer{Relay: relay, mesh: m, linkID: half.LinkID, trunk: t, since: now}
	peer.Link = link.New(now, secrets, t != nil, (*handler)(peer), &m.scratch)
	m.peers, m.byLinkID[half.LinkID] = append(m.peers, peer), peer
	m.sendIDTable(peer)
	m.changed = m.changed || t != nil // so that the greeting goes with the confirm
}

// readOn comes before each packet. A relay that wakes from a stop takes the media in its socket, unless that is too late to play.
func (p *Peer) readOn(now mono.Time) {
	if !p.ended && !p.Link.Alive(now) && p.ranOut == 0 && p.mesh.unread < wire.MaxLate {
		p.ranOut = p.Link.LastHeard()
		p.Link.ReadOn(now)
	}
}

// handler is a Peer as its link sees it.
type handler Peer

func (h *handler) Transmit(packet []byte) { h.mesh.config.Transmit(h.ID, packet) }

func (h *handler) Heard(now mono.Time) {
	if h.trunk == nil {
		h.mesh.carry(now, (*Peer)(h))
	}
}

func (h *handler) Carries(header *wire.MediaHeader) bool {
	return h.known && h.mesh.upper.Carries((*Peer)(h), header)
}

func (h *handler) Message(now mono.Time, message []byte) {
	peer, r := (*Peer)(h), pack.NewReader(message)
	switch kind := r.Byte(); {
	case !r.OK():
	case kind == kindGreeting && h.trunk != nil:
		h.mesh.receiveGreeting(now, peer, r.Rest())
	case kind == kindDeath:
		h.mesh.notices = append(h.mesh.notices, slices.Clone(r.Rest()))
	case kind == kindReading:
		h.gauge.receive(now, r.Rest())
	case kind == kindIDTable:
		h.mesh.receiveIDTable(peer, r.Rest())
	case kind == kindStatus || kind == kindAdvert:
		h.mesh.receiveRecord(now, peer, kind, r.Rest())
	case kind >= FirstUpperKind && h.known && h.held == nil && now >= h.heldUntil:
		h.mesh.upper.Message(now, peer, message)
	case kind >= FirstUpperKind && h.theirs.offer:
		h.held = append(h.held, slices.Clone(message))
	}
}

package cascade

import (
	"slices"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// source is this relay's place in one source's tree.
type source struct {
	key     media.SourceKey
	meeting string // empty until a tap or an entry names it
	entry   *entry // nil while demand has come ahead of it
	// saidHome is the home that such demand names, so that it can go on without waiting for the entry.
	saidHome *mesh.Relay

	wants    []want
	linger   mono.Time // until when the base layer is kept
	branches []*branch
	tree     *mesh.Tree // nil for the usual routes
	parent   *neighbour
	asked    demand         // of the parent
	returned mesh.RegionSet // the tickets that transferTickets has sent there
	// former is the last parent, for a while. See turn.
	former      *neighbour
	formerAsked demand
	formerUntil mono.Time
	back        bool           // its sender has returned since the last turn
	withheld    media.LayerSet // by a trunk on the way here

	incarnation   uint32
	streams       [protocol.LayerCount]stream
	early         []earlyPacket
	speakerUntil  mono.Time
	expectedUntil mono.Time // see expectSpeaker
	high          interestInHigh
	announced     feed.SourceChanged // to the taps; zero for nothing
}

type want struct {
	tap    Tap
	layers media.LayerSet
}

// branch is a neighbour that wants a source from this relay.
type branch struct {
	peer *neighbour
	demand
	ways        mesh.Tickets   // that it leads to, in the source's tree
	transferred mesh.Tickets   // the tickets that transferTickets has sent it
	allowed     media.LayerSet // by the link's capacity
	flowing     media.LayerSet // at the last allocation
	withheld    media.LayerSet // as it was last told
	outrun      bool           // it asked from this region, before the sender moved
	briefed     bool           // it has been told that
	marks       [protocol.LayerCount]mark
}

func (s *source) isActiveSpeaker() bool {
	return s.entry != nil && s.entry.meeting.activeSpeaker == s.key.ID
}

// home is where demand is to go, or nil if the source does not send.
func (s *source) home() *mesh.Relay {
	switch {
	case s.entry == nil:
		return s.saidHome
	case s.entry.state == live:
		return s.entry.home
	}
	return nil
}

func (s *source) branch(peer *neighbour) *branch {
	for _, b := range s.branches {
		if b.peer == peer {
			return b
		}
	}
	return nil
}

// reallocate has each low-bandwidth trunk that carries the source choose its layers again.
func (s *source) reallocate() {
	for _, b := range s.branches {
		b.peer.reallocate = b.peer.reallocate || !b.peer.roomy
	}
}

func (s *source) prune(peer *neighbour) {
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool { return b.peer == peer })
}

// forget ends what a dead link stood for. What was sent on it may not have arrived.
func (s *source) forget(peer *mesh.Peer) {
	s.branches = slices.DeleteFunc(s.branches, func(b *branch) bool { return b.peer.Peer == peer })
	if s.parent != nil && s.parent.Peer == peer {
		s.parent, s.asked, s.withheld = nil, demand{}, 0
	}
	if s.former != nil && s.former.Peer == peer {
		s.former = nil
	}
	for layer := range s.streams {
		cache := &s.streams[layer].cache
		for seq := cache.First(); seq < cache.End(); seq++ {
			c := cache.At(seq)
			c.sent.Tickets = c.sent.Without(peer.Ticket())
		}
	}
}

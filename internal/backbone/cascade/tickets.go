package cascade

import (
	"slices"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// Every copy of a packet holds tickets: the regions, and the relays of this region, that it alone may enter.
//
//   - The home makes one for each other region, once: its cache takes no Seq twice.
//   - The relay at which the packet starts, or enters a region, makes one for each other relay there.
//   - send moves tickets from the cached copy to the new one, and spends the neighbour's own.
//   - A link delivers what it is given at most once, also when parity rebuilds it.
//
// So each ticket exists once and is spent once, and a packet is sent to no region or relay twice, nor back to one
// that had it. That needs no clock and no right route. A ticket that is lost with a link or a relay is never made
// again: the stream goes on there from its next keyframe. Only one that met a dead process comes back: it is
// Returned inside a region, and Missed across a trunk, whose next link alone takes it, at a price.
//
// So that nobody starves, demand claims the tickets of all that lies behind it. The unclaimed ones follow
// the routes for as far as the packet goes, and wait in that cache for a newcomer.

// deal sends a packet that has just come to each branch that takes it. Of two that claim a
// ticket, the one on the route gets it, or else the newer.
func (n *Node) deal(now mono.Time, c *cached, takers []*branch) {
	var claimed, routed mesh.Tickets
	for _, b := range takers {
		routed = routed.Or(b.claimed().And(b.ways))
	}
	for _, b := range takers {
		if own := b.peer.Ticket(); b.ways.Has(own) || !routed.Has(own) { // or it gets no copy to carry its claims
			claimed = claimed.Or(b.claimed())
		}
	}
	for _, b := range slices.Backward(takers) {
		share := b.claimed().And(b.ways).Or(b.claimed().Without(routed)).Or(b.ways.Without(claimed))
		n.send(now, b.peer, c, c.trail, share)
	}
}

// send is the only way by which media reaches a link. The copy gets those of share that c still holds.
func (n *Node) send(now mono.Time, to *neighbour, c *cached, trail wire.Trail, share mesh.Tickets) {
	share = share.And(c.ticketsFor(to))
	if !share.Has(to.Ticket()) {
		return
	}
	header, again := &wire.MediaHeader{Header: c.Header, Trail: trail}, !c.tickets.Has(to.Ticket())
	c.tickets = c.tickets.Without(share)
	c.missed &^= share.Regions
	c.sent.add(to)
	if onwards := share.Without(to.Ticket()); again {
		to.Refill(now, header, onwards.Regions, c.Payload)
	} else {
		to.SendMedia(now, header, onwards, c.Payload)
	}
}

// ticketsFor is those that a copy for a neighbour may have.
func (c *cached) ticketsFor(to *neighbour) mesh.Tickets {
	if to.OnTrunk() && c.missed.Has(to.Region) {
		return c.tickets.Or(mesh.Tickets{Regions: c.missed})
	}
	return c.tickets
}

// claimed is the tickets that a branch is to get. A gateway that seems to have stopped would only lose those of other regions.
func (b *branch) claimed() mesh.Tickets {
	if b.peer.Suspected() {
		return mesh.Tickets{Relays: b.claims.Relays}
	}
	return b.claims
}

// due is what a branch claims, less the tickets that another claims on their route.
func (s *source) due(b *branch) mesh.Tickets {
	due := b.claimed()
	for _, other := range s.branches {
		if other != b {
			due = due.Without(other.claimed().And(other.ways))
		}
	}
	return due.Or(b.peer.Ticket())
}

// reaches reports whether a cached packet has gone to a branch, or can still go to all that lies behind it.
func (s *source) reaches(c *cached, b *branch) bool {
	return c.sent.has(b.peer) || c.ticketsFor(b.peer).Has(s.due(b))
}

func (u *upper) Returned(header *wire.MediaHeader, tickets mesh.Tickets) {
	if c := u.cached(header); c != nil {
		c.tickets = c.tickets.Or(tickets)
	}
}

func (u *upper) Missed(now mono.Time, header *wire.MediaHeader, regions mesh.RegionSet, slow bool) {
	if c := u.cached(header); c != nil {
		c.missed |= regions
		if slow && c.Kind != media.Microphone { // the viewers take whichever comes first
			(*Node)(u).needKeyframe(now, u.sources.Get(c.Source), c.Layer, c.Seq)
		}
	}
}

// cached returns a packet that this relay has sent, or nil if it no longer has it.
func (u *upper) cached(header *wire.MediaHeader) *cached {
	if s := u.sources.Get(header.Source); s != nil && (s.incarnation^header.Incarnation)&wire.IncarnationMask == 0 {
		return s.streams[header.Layer].at(header.Seq)
	}
	return nil
}

func (u *upper) Renumbered() {
	for _, s := range u.sources.All() {
		s.early = nil
		s.eachCached(func(c *cached) { c.tickets, c.missed = mesh.Tickets{}, 0 })
	}
}

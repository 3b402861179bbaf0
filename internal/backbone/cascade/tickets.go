package cascade

import (
	"slices"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// Every copy of a packet holds tickets: the regions, and the relays of this region, that it alone may enter.
//
//   - The home makes one for each other region, once: its cache takes no Seq twice.
//   - The relay at which the packet starts, or enters a region, makes one for each other relay there.
//   - send moves tickets from the cached copy to the new one, and spends the neighbour's own. A transfer moves more of them there later.
//   - A link delivers what it is given at most once, also when FEC rebuilds it.
//
// So each ticket exists once and is spent once, and a packet is sent to no region or relay twice, nor back to one
// that had it. That needs no clock and no right route. A ticket that is lost with a link or a relay is never made
// again: the stream goes on there from its next keyframe. One is Returned only if it was never sent,
// or met a closed port inside the region.
//
// So that nobody starves, demand claims the tickets of all that lies behind it. The unclaimed ones follow
// the routes for as far as the packet goes, and wait in that cache for a newcomer.

// deal sends a packet that has just come to each branch that takes it. Of two that claim a
// ticket, the one on the route gets it, or else the newer.
func (fw *forwarder) deal(now mono.Time, c *cached, takers []*branch) {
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
		fw.send(now, b.peer, c, c.trail, share)
	}
}

// send is the only way by which media reaches a link. The copy gets those of share that c still holds.
func (fw *forwarder) send(now mono.Time, to *neighbour, c *cached, trail wire.Trail, share mesh.Tickets) {
	share = share.And(c.tickets)
	if !share.Has(to.Ticket()) {
		return
	}
	c.tickets = c.tickets.Without(share)
	c.sent.add(to)
	to.SendMedia(now, &wire.MediaHeader{Header: c.Header, Trail: trail}, share.Without(to.Ticket()), c.Payload)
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
	return c.sent.has(b.peer) || c.tickets.Has(s.due(b))
}

func (u *upper) Withdrawn(tickets mesh.Tickets) {
	for _, s := range u.sources.All() {
		for layer := range s.streams {
			cache, ahead := &s.streams[layer].cache, s.streams[layer].transfers
			for i := range ahead {
				ahead[i].tickets = ahead[i].tickets.Without(tickets)
			}
			for seq := cache.First(); seq < cache.End(); seq++ {
				cache.At(seq).tickets = cache.At(seq).tickets.Without(tickets)
			}
		}
	}
}

func (u *upper) Returned(header *wire.MediaHeader, tickets mesh.Tickets) {
	s := u.sources.Get(header.Source)
	if s == nil || (s.incarnation^header.Incarnation)&wire.IncarnationMask != 0 {
		return
	}
	if c := s.streams[header.Layer].at(header.Seq); c != nil {
		c.tickets = c.tickets.Or(tickets)
	}
}

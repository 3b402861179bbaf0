package cascade

import (
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// After an outage trunks come back one by one, so a keyframe often passes before the way to a region is known. That region's
// tickets then lie in another cache than the one that it asks. So messages move them along the tree, from copy to copy: down
// to a branch that claims them, and up where the routes now lead. A link delivers a message at most once, so each still exists once.
// A relay's own tickets follow it likewise, once a lost link has put it behind another relay of its region.

// maxTransfers is how many a stream keeps for packets that they have overtaken.
const maxTransfers = 8

// transfer is some tickets for each packet of a run.
type transfer struct {
	first, last media.Seq
	tickets     mesh.Tickets
}

// transferTickets looks at the caches only when claims or routes have gained a region, or a relay on a detour.
func (s *source) transferTickets() {
	var claimed mesh.RegionSet
	for _, b := range s.branches {
		claimed |= b.claims.Regions
		detoured := b.claims.And(b.ways).Without(b.peer.Ticket()).Relays
		if behind := (mesh.Tickets{Regions: b.claims.Regions, Relays: detoured}); !b.transferred.Has(behind) {
			b.transferred = s.due(b).And(behind)
			s.transfer(b.peer, b.transferred)
		}
	}
	var above mesh.RegionSet
	if s.parent != nil {
		above = s.tree.Ways(s.parent.Peer).Regions &^ claimed
	}
	if above&^s.returned != 0 {
		s.transfer(s.parent, mesh.Tickets{Regions: above})
	}
	s.returned = above
}

// transfer gives a neighbour some tickets, for its copies of the packets since each last keyframe.
func (s *source) transfer(to *neighbour, tickets mesh.Tickets) {
	for layer := 0; layer < len(s.streams) && !s.isMicrophone(); layer++ {
		for _, t := range s.streams[layer].takeTickets(tickets, func(c *cached) bool { return to == s.parent || c.sent.has(to) }) {
			to.Link.SendMessage(s.message(kindTransfer).Uint(transferIncarnation, uint64(s.incarnation)).Uint(transferLayer, uint64(layer)).
				Uint(transferFirst, uint64(t.first)).Uint(transferLast, uint64(t.last)).
				Uint(transferRegions, uint64(t.tickets.Regions)).Uint(transferRelays, t.tickets.Relays), link.Urgent)
		}
	}
}

func (st *stream) takeTickets(tickets mesh.Tickets, of func(*cached) bool) (runs []transfer) {
	for seq := max(int64(st.keyframe), st.cache.First()); seq < st.cache.End(); seq++ {
		c := st.cache.At(seq)
		taken := c.tickets.And(tickets)
		if taken == (mesh.Tickets{}) || !of(c) {
			continue
		}
		c.tickets = c.tickets.Without(taken)
		if last := len(runs) - 1; last >= 0 && runs[last].last+1 == c.Seq && runs[last].tickets == taken {
			runs[last].last = c.Seq
		} else {
			runs = append(runs, transfer{c.Seq, c.Seq, taken})
		}
	}
	return runs
}

func (fw *forwarder) receiveTransfer(now mono.Time, from *neighbour, f *tagged.Fields) {
	s, layer := fw.sources.Get(readKey(f)), f.Uint(transferLayer)
	if s == nil || s.entry == nil || uint64(s.incarnation) != f.Uint(transferIncarnation) || layer >= protocol.LayerCount {
		return
	}
	st := &s.streams[layer]
	theirs := mesh.Tickets{Regions: mesh.RegionSet(f.Uint(transferRegions)), Relays: f.Uint(transferRelays)}
	t := transfer{readSeq(f, transferFirst), readSeq(f, transferLast), from.Tickets(theirs)}
	for seq := max(int64(t.first), st.cache.First()); seq < min(int64(t.last)+1, st.cache.End()); seq++ {
		if c := st.at(media.Seq(seq)); c != nil {
			c.tickets = c.tickets.Or(t.tickets)
		}
	}
	st.transfers = append(slices.Delete(st.transfers, 0, max(0, len(st.transfers)+1-maxTransfers)), t)
	for _, b := range s.branches {
		b.transferred = b.transferred.Without(t.tickets)
		if from := b.marks[layer].from; from != 0 && (b.carried(s.isActiveSpeaker()) & b.passes()).Has(protocol.Layer(layer)) {
			fw.replay(now, s, protocol.Layer(layer), b, max(from, t.first))
		}
	}
	fw.touch(s)
}

// transferred is the tickets that have come ahead of a packet.
func (st *stream) transferred(seq media.Seq) (tickets mesh.Tickets) {
	for _, t := range st.transfers {
		if t.first <= seq && seq <= t.last {
			tickets = tickets.Or(t.tickets)
		}
	}
	return tickets
}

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

// After an outage trunks come back one by one, so a keyframe often passes before the way beyond is known, and leaves
// those regions' tickets behind. Once they are claimed, a message moves them to the copy that has gone ahead.
// A link delivers a message at most once, so each ticket still exists once.

// maxTransfers is how many a stream keeps for packets that they have overtaken.
const maxTransfers = 8

// transfer is some regions' tickets for each packet of a run.
type transfer struct {
	first, last media.Seq
	regions     mesh.RegionSet
}

// transferClaims sends a branch the tickets that it claims, for the packets since the last keyframe that it has had without them.
func (s *source) transferClaims(b *branch) {
	if b.claims.Regions&^b.transferred == 0 || s.isMicrophone() {
		return
	}
	b.transferred = s.due(b).Regions
	for layer := range protocol.Layer(protocol.LayerCount) {
		for _, g := range s.streams[layer].takeTransfers(b) {
			b.peer.Link.SendMessage(s.message(kindTransfer).Uint(transferIncarnation, uint64(s.incarnation)).Uint(transferLayer, uint64(layer)).
				Uint(transferFirst, uint64(g.first)).Uint(transferLast, uint64(g.last)).Uint(transferRegions, uint64(g.regions)), link.Urgent)
		}
	}
}

func (st *stream) takeTransfers(b *branch) (transfers []transfer) {
	for seq := max(int64(st.keyframe), st.cache.First()); seq < st.cache.End(); seq++ {
		c := st.cache.At(seq)
		regions := c.tickets.Regions & b.transferred
		if regions == 0 || !c.sent.has(b.peer) {
			continue
		}
		c.tickets.Regions &^= regions
		if last := len(transfers) - 1; last >= 0 && transfers[last].last+1 == c.Seq && transfers[last].regions == regions {
			transfers[last].last = c.Seq
		} else {
			transfers = append(transfers, transfer{c.Seq, c.Seq, regions})
		}
	}
	return transfers
}

func (n *Node) receiveTransfer(now mono.Time, from *neighbour, f *tagged.Fields) {
	s, layer := n.sources.Get(readKey(f)), f.Uint(transferLayer)
	if s == nil || s.entry == nil || uint64(s.incarnation) != f.Uint(transferIncarnation) || layer >= protocol.LayerCount {
		return
	}
	st := &s.streams[layer]
	g := transfer{readSeq(f, transferFirst), readSeq(f, transferLast), mesh.RegionSet(from.Regions(uint32(f.Uint(transferRegions))))}
	for seq := max(int64(g.first), st.cache.First()); seq < min(int64(g.last)+1, st.cache.End()); seq++ {
		if c := st.at(media.Seq(seq)); c != nil {
			c.tickets.Regions |= g.regions
		}
	}
	st.transfers = append(slices.Delete(st.transfers, 0, max(0, len(st.transfers)+1-maxTransfers)), g)
	for _, b := range s.branches {
		b.transferred &^= g.regions
		if from := b.marks[layer].from; from != 0 && (b.carried(s.hasFloor()) & b.passes()).Has(protocol.Layer(layer)) {
			n.replay(now, s, protocol.Layer(layer), b, max(from, g.first))
		}
	}
	n.touch(s)
}

// transferred is the tickets that have come ahead of a packet.
func (st *stream) transferred(seq media.Seq) (regions mesh.RegionSet) {
	for _, g := range st.transfers {
		if g.first <= seq && seq <= g.last {
			regions |= g.regions
		}
	}
	return regions
}

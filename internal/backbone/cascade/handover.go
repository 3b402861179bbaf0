package cascade

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A gateway that hands a trunk over tells its region how far each stream has crossed. The next
// gateway may then replay all that follows, so streams go on with no keyframe and no copy.
const (
	// handoverSlack is how long after that news a link's end may be noticed, and still be the same end.
	handoverSlack = 50 * time.Millisecond
	// crossedPerMessage keeps a message within a packet.
	crossedPerMessage = 20
)

// crossed is what an earlier link may have carried of each layer of a source.
type crossed struct {
	incarnation uint32
	layers      [protocol.LayerCount]position
}

// handover is what a trunk's last link has carried away from this region.
type handover struct {
	at      mono.Time
	sources map[media.SourceKey]crossed
}

// handOver is called when a trunk's link has ended in good order.
func (n *Node) handOver(now mono.Time, old *neighbour) {
	if now.Sub(old.FreshFrom) < resumeSpan {
		return // the link before it may have carried more
	}
	var messages []tagged.Writer
	count := 0
	for key, s := range n.sources.All() {
		if s.entry == nil || s.isMicrophone() {
			continue
		}
		if count%crossedPerMessage == 0 {
			messages = append(messages, tagged.Writer{kindCrossed}.Text(crossedRegion, n.Mesh.RegionName(old.Region)))
		}
		count++
		w := writeKey(nil, key).Uint(crossedIncarnation, uint64(s.incarnation))
		for layer := range tagged.Tag(protocol.LayerCount) {
			p := s.streams[layer].crossed(old)
			w = w.Uint(crossedAfter+layer, uint64(p.after)).Uint(crossedMissing+layer, p.missing)
		}
		messages[len(messages)-1] = messages[len(messages)-1].Item(crossedSource, w)
	}
	for _, message := range messages {
		own, _ := tagged.Parse(message[1:])
		n.receiveCrossed(now, &own)
		for _, to := range n.neighbours {
			if !to.OnTrunk() {
				to.Link.SendMessage(message, link.Urgent)
			}
		}
	}
}

// crossed is how far a link has carried a stream. A packet that was still being repaired on its way
// here when the link stopped is missing from that.
func (st *stream) crossed(by *neighbour) position {
	p := position{after: st.lastSent(by)}
	for i := media.Seq(1); i < positionSpan && st.forgot+i < p.after; i++ {
		if c := st.at(p.after - i); c == nil || !c.sent.has(by) && !c.from.has(by) {
			p.missing |= 1 << i
		}
	}
	return p
}

func (st *stream) lastSent(to *neighbour) media.Seq {
	for seq := st.cache.End() - 1; seq >= st.cache.First(); seq-- {
		if st.cache.At(seq).sent.has(to) {
			return media.Seq(seq)
		}
	}
	return st.forgot
}

func (n *Node) receiveCrossed(now mono.Time, f *tagged.Fields) {
	far := f.Text(crossedRegion)
	h := n.handovers.Get(far)
	if h == nil || now.Sub(h.at) > handoverSlack {
		h = &handover{sources: map[media.SourceKey]crossed{}}
		n.handovers.Set(far, h)
	}
	h.at = now
	for item := range f.Messages(crossedSource) {
		c := crossed{incarnation: uint32(item.Uint(crossedIncarnation))}
		for layer := range tagged.Tag(protocol.LayerCount) {
			c.layers[layer] = position{media.Seq(item.Uint(crossedAfter + layer)), item.Uint(crossedMissing + layer)}
		}
		h.sources[readKey(&item)] = c
	}
}

// takeOver gives a trunk's new link what the one just before it has carried, if that is known.
func (n *Node) takeOver(fresh *neighbour) {
	far := n.Mesh.RegionName(fresh.Region)
	if h := n.handovers.Get(far); h != nil && fresh.FreshFrom <= h.at.Add(handoverSlack) {
		fresh.crossed = h.sources
	}
	n.handovers.Delete(far)
}

func (n *Node) tendHandovers(now mono.Time) {
	for far, h := range n.handovers.All() {
		if now.Sub(h.at) > resumeSpan {
			n.handovers.Delete(far)
		}
	}
	for _, to := range n.neighbours {
		if now.Sub(to.FreshFrom) > resumeSpan {
			to.crossed = nil
		}
	}
}

// beyondHandover reports whether earlier links have not carried a packet, and whether that is known.
func (s *source) beyondHandover(to *neighbour, layer protocol.Layer, seq media.Seq) (beyond, known bool) {
	c, known := to.crossed[s.key]
	known = known && c.incarnation == s.incarnation
	return known && c.layers[layer].lacks(seq), known
}

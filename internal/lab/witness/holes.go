package witness

import (
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// farAhead ends a hole until its stream's next packet does.
const farAhead = 1 << 22

// holes are the packets that may have been in the gaps of a connection's slots. A gap's own ends cannot name
// them, since those may be padding, or of another stream.
type holes []hole

// hole is the origins between two of one stream. It holds them while its part of a slot has a gap.
type hole struct {
	gap
	guessed bool // its slot began with padding, so it needs a missing number that no other slot explains
}

// lastMedia is a slot's last packet that had an origin.
type lastMedia struct {
	gapEnd
	next    gapEnd // of its stream, once that has come
	skipped bool   // packets of the slot since then did not reach the lab
	guessed bool   // those would have come before the slot's first packet, which was padding
}

func (n packetName) moved(by uint32) packetName {
	n.origin = protocol.NewOrigin(n.origin.Layer(), uint32(n.origin)>>24, uint32(n.origin)+by)
	return n
}

func (h *hole) names(name packetName) bool {
	return name.sameStream(h.after.name) && name.mayFollow(h.before.name) && h.after.name.mayFollow(name)
}

func (all *holes) add(g gap, guessed bool) {
	if g.after.name.mayFollow(g.before.name.moved(1)) {
		*all = append(*all, hole{g, guessed})
	}
}

// inHole reports whether a packet may be one that its slot skipped.
func (m *LastMile) inHole(name packetName) bool {
	turn := span{to: never}
	for _, late := range m.overtaken {
		switch {
		case !name.sameStream(late.name):
		case name.mayFollow(late.name):
			turn = turn.within(span{late.sent, never})
		default:
			turn = turn.within(span{to: late.sent})
		}
	}
	return slices.ContainsFunc(m.holes, func(h hole) bool {
		return h.names(name) && (!h.guessed || m.unseen > m.placed) && slices.ContainsFunc(m.gaps, func(g gap) bool {
			return h.holds(g.ssrc, g.before.number+1) && m.droppedDuring(g.span(), turn.within(h.span()))
		})
	})
}

// droppedDuring reports whether a slot's gap lost a packet in a stream's turn. The gap shows that by itself only
// if it lies between two packets, and wholly in the turn.
func (m *LastMile) droppedDuring(skipped, turn span) bool {
	both := skipped.within(turn)
	return both == skipped && skipped.from != (moment{}) || m.drops.during(both)
}

// skip opens a hole after a slot's last media. A gap's width does not bound it, since a relay may leave packets out.
func (m *LastMile) skip(slot *slotOrder, offer *Offer) {
	last := &slot.media
	last.skipped, last.guessed = true, false
	if last.name.source == 0 {
		return
	}
	end := last.next
	if end.name.source == 0 {
		end = gapEnd{name: last.name.moved(farAhead), sent: never}
	}
	end.number = offer.Seq
	m.holes.add(gap{int64(slot.ssrc), last.gapEnd, end, offer.At}, false)
}

// resume takes a stream's next packet. It ends the holes after the previous one, which is zero at the stream's
// start, and opens one before itself if its slot has skipped packets.
func (m *LastMile) resume(slot *slotOrder, order *sourceOrder, offer *Offer) {
	layer := offer.Origin.Layer()
	if media := &slot.media; order.seen[layer] && media.name.source == order.id && media.name.origin == order.last[layer] && !media.skipped {
		// As nearly always. Copying whole structs here would stall.
		media.number, media.name.origin, media.sent, media.next, media.guessed = offer.Seq, offer.Origin, m.now, gapEnd{}, false
		return
	}
	previous, last, here := order.lastEnd(layer), slot.media, m.endAt(offer)
	slot.media = lastMedia{gapEnd: here}
	if last.name == previous.name && !last.skipped {
		return
	}
	for i := range m.slots {
		if other := &m.slots[i].media; previous.name.source != 0 && other.name == previous.name {
			other.next = here
		}
	}
	for i := range m.holes {
		if h := &m.holes[i]; h.names(here.name) {
			h.after.name, h.after.sent = here.name, here.sent
		}
	}
	if !last.skipped {
		return
	}
	previous.number = last.number
	m.holes.add(gap{int64(offer.SSRC), previous, here, offer.At}, last.guessed)
}

func (all *holes) forget(oldest mono.Time) {
	*all = slices.DeleteFunc(*all, func(h hole) bool { return h.at < oldest })
}

package witness

import (
	"maps"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// gaps are the numbers that a connection has skipped before its last mile. The relay may never have sent
// those packets, a kernel may have dropped them, or they may still come: a busy kernel lets a packet
// pass one that waits on another core, even on loopback.
type gaps []gap

// gap is the numbers between two packets, of one slot or else transport-wide.
type gap struct {
	ssrc          int64 // or transportWide
	before, after gapEnd
	at            mono.Time // the kernel's date on the packet after it
}

const transportWide = -1

type gapEnd struct {
	number uint16
	name   packetName
	sent   moment
	left   mono.Time // the relay, by its kernel
}

func (g *gap) holds(ssrc int64, number uint16) bool {
	return g.ssrc == ssrc && number-g.before.number-1 < g.after.number-g.before.number-1
}

func (all gaps) find(ssrc int64, number uint16) int {
	return slices.IndexFunc(all, func(g gap) bool { return g.holds(ssrc, number) })
}

func (all *gaps) add(g gap) {
	if g.after.number-g.before.number > 1 {
		*all = append(*all, g)
	}
}

// fill reports whether an older packet was sent in its turn: it has not come before, it belongs between its
// neighbours, and the kernel had it before the one that passed it.
func (all *gaps) fill(offer *Offer, end gapEnd) bool {
	i := all.find(int64(offer.SSRC), offer.Seq)
	if i < 0 {
		return false
	}
	g := (*all)[i]
	if end.left >= g.after.left || !end.name.mayFollow(g.before.name) || !g.after.name.mayFollow(end.name) {
		return false
	}
	all.split(i, end)
	return true
}

func (all *gaps) split(i int, end gapEnd) {
	g := (*all)[i]
	*all = slices.Delete(*all, i, i+1)
	all.add(gap{g.ssrc, g.before, end, end.sent.at})
	all.add(gap{g.ssrc, end, g.after, g.at})
}

func (n packetName) sameStream(other packetName) bool {
	return n.source != 0 && n.source == other.source && n.origin.Layer() == other.origin.Layer()
}

func (n packetName) mayFollow(earlier packetName) bool {
	return !n.sameStream(earlier) || n.origin.After(earlier.origin)
}

// spendNeverSeen uses up a report of a number that did not reach the lab, for a packet that the client may lack.
// Only the lab's own drop excuses that: otherwise the relay has skipped the number, and sent nothing under it.
func (m *LastMile) spendNeverSeen(offer *Offer) bool {
	return m.resends.allowed[neverSeen].count > 0 && m.LabDropped != nil && m.LabDropped() && m.mayLack(offer) && take(m.resends.allowed, neverSeen)
}

// mayLack is false of a packet that the lab has seen delivered.
func (m *LastMile) mayLack(offer *Offer) bool {
	name, layer := nameOf(offer), offer.Origin.Layer()
	switch {
	case slices.ContainsFunc(slices.Collect(maps.Values(m.resends.bySeq)), func(lost lostPacket) bool { return lost.packetName == name }):
		return true
	case !offer.Repair:
		return m.gaps.find(int64(offer.SSRC), offer.Seq) >= 0
	case offer.Source == 0 || layer >= protocol.LayerCount:
		return false
	case slices.ContainsFunc(m.overtaken, func(late gapEnd) bool { return late.name == name }):
		return false
	case slices.ContainsFunc(m.overtaken, func(late gapEnd) bool { return !name.mayFollow(late.name) }):
		return m.inHole(name)
	}
	order := m.source(offer.Source)
	return !order.seen[layer] || offer.Origin.After(order.last[layer]) || m.inHole(name)
}

func (all *gaps) forget(oldest mono.Time) {
	*all = slices.DeleteFunc(*all, func(g gap) bool { return g.at < oldest })
}

// leftOut is the transport-wide numbers around a time in which packets stated none.
type leftOut struct {
	gap
	unseen int // how many of their packets did not reach the lab, and have not been reported
}

// count follows the transport-wide numbers. A relay may leave them out for a time, and count on.
func (m *LastMile) count(offer *Offer) {
	switch {
	case !offer.Numbered:
		m.counting = false
		if !offer.Sound { // which then takes no number
			m.unnumbered++
		}
	case !m.counting:
		if skipped := int(int16(offer.Number-m.number)) - 1; skipped >= 0 {
			spell := leftOut{gap{before: gapEnd{number: m.number}, after: gapEnd{number: offer.Number}, at: offer.At}, skipped - m.unnumbered}
			m.leftOut, m.unseen = append(m.leftOut, spell), m.unseen+max(0, spell.unseen)
		}
		m.counting, m.number, m.unnumbered = true, offer.Number, 0
	case offer.Number == m.number+1:
		m.number++
	case int16(offer.Number-m.number) > 0:
		m.unseen += int(offer.Number - m.number - 1)
		m.gaps.add(gap{ssrc: transportWide, before: gapEnd{number: m.number}, after: gapEnd{number: offer.Number}, at: offer.At})
		m.number = offer.Number
	}
}

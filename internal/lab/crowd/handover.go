package crowd

import (
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
)

// readBoth offers the datagrams of a member's former and present connections, in the order in which
// they reached its one last mile.
func (m *member) readBoth(now mono.Time) {
	waiting := m.loop.read(m.loop.read(nil, line{m, m.former}), line{m, m.home})
	interleave(waiting)
	for _, a := range waiting {
		m.heard = m.swept
		m.offer(a.call, a.at, a.data, now)
		m.loop.spare = append(m.loop.spare, a.data)
	}
}

// takeOver tells a connection's witness what may not come on it, as its relay is told to begin.
func (a *attendee) takeOver(c *call) {
	var former *witness.LastMile
	if a.former != nil {
		former = a.former.witness
	}
	c.witness.TakeOver(former)
	a.ears.Brief(c.witness)
}

// slotOf returns the connection and SSRC of a slot as the client numbers them. The connection is nil if it is not watched.
func (m *member) slotOf(slot int) (*call, uint32) {
	c := m.home
	if f := m.former; f != nil && slot >= len(f.layout.slots) {
		c, slot = f, slot-len(f.layout.slots)
	}
	if c == nil || c.witness == nil {
		return nil, 0
	}
	return c, c.layout.slots[slot]
}

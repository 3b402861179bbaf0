package cascade

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A pinned source that expires during a cut may be live beyond it. So its pin only lapses: each relay that saw it expire
// says so in its count. If the source then comes back among those relays, its home ends the pin. If it turns out to have
// lived on elsewhere, they forget the lapse.

// returnSpan is how long a source counts as having just come back. By then its home has heard the meeting's counts.
const returnSpan = 6 * time.Second

// senderHasLeft reports whether a source's home has lost its sender, or is itself lost to its region. An encoder
// stays with a home that is cut off, and so may any sender in a region that is.
func (n *Node) senderHasLeft(e *entry) bool {
	return e.state == lost || !e.Encoder && n.senderAbsent(e) && !n.regionsOutOfReach().Has(e.home.Region)
}

// lapsePin is called when such a source expires.
func (n *Node) lapsePin(now mono.Time, m *meeting, id protocol.SourceID) {
	if !n.Mesh.Apart() && n.regionsOutOfReach() == 0 {
		n.endPin(now, m, id)
	} else if m.pin.source == id {
		m.lapsed = true
		n.reportPin(now, m)
	}
}

// noteReturn takes a source that is published here, and was not listed. Only its sender can tell whether it has expired in
// a region that was out of reach. The pin may be heard of only once that is back.
func (n *Node) noteReturn(now mono.Time, e *entry, awayMs uint64) {
	if awayMs >= uint64(entryLife.Milliseconds()) && !n.alone() {
		e.lapsedUpTo = n.Mesh.Version(now.Add(-widestSkew), 0)
	}
	if e.ID == e.meeting.pin.source {
		n.endPinIfLapsed(now, e.meeting)
	}
}

// endPinIfLapsed is called when a pin and its source first meet here. A home that has held the pin knows better than any count.
func (n *Node) endPinIfLapsed(now mono.Time, m *meeting) {
	pinned := m.entries.Get(entryKey{id: uint32(m.pin.source)})
	if pinned == nil || pinned.home != n.Mesh.Self() {
		return
	}
	lapsed := m.lapsed
	for _, e := range m.entries.All() {
		lapsed = lapsed || e.lapsed && e.pin == m.pin
	}
	if lapsed && now.Sub(pinned.born) < returnSpan || m.pin.at <= pinned.lapsedUpTo {
		n.endPin(now, m, pinned.ID)
	}
}

func (n *Node) tendLapse(now mono.Time, m *meeting) {
	if !m.lapsed {
		return
	}
	if e := m.entries.Get(entryKey{id: uint32(m.pin.source)}); e != nil && e.state == live && now.Sub(e.born) >= returnSpan {
		m.lapsed = false
		n.reportPin(now, m)
	}
}

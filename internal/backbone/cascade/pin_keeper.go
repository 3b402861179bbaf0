package cascade

import (
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The only relay of a region has nobody there to keep a pin for its clients, so it lodges the pin with every neighbour:
// its loss may part them, and its clients may go to any. Each keeper writes the pin in an entry of its own, which the
// relay that they move to will find.

// lodging is what was last lodged, and with whom.
type lodging struct {
	keepers []*neighbour
	pin     choice
	lapsed  bool
	at      mono.Time
}

func (n *Node) lodges(m *meeting) bool { return m.pin.at != 0 && m.clients() > 0 && n.Mesh.Sole() }

// lodgePin tells the keepers what is new, and repeats that while the meeting has clients here.
func (n *Node) lodgePin(now mono.Time, m *meeting) {
	if !n.lodges(m) {
		return
	}
	news := m.pin != m.lodged.pin || m.lapsed != m.lodged.lapsed || !slices.Equal(n.neighbours, m.lodged.keepers)
	if !news && now.Sub(m.lodged.at) < entryRenewal {
		return
	}
	message := appendLodging(tagged.Writer{kindLodging}, m.name, m.pin).Bool(lodgingLapsed, m.lapsed)
	for _, keeper := range n.neighbours {
		keeper.Link.SendMessage(message, link.Urgency(news))
	}
	m.lodged = lodging{slices.Clone(n.neighbours), m.pin, m.lapsed, now}
}

func appendLodging(w tagged.Writer, meeting string, pin choice) tagged.Writer {
	return w.Text(lodgingMeeting, meeting).Uint(lodgingAt, pin.at).Uint32(lodgingSource, uint32(pin.source))
}

// keepPin writes an entry that is lost from the start, so that only the next lodging renews it.
func (n *Node) keepPin(now mono.Time, f *tagged.Fields) {
	m, pin := n.meeting(f.Text(lodgingMeeting)), choice{f.Uint(lodgingAt), protocol.SourceID(f.Uint32(lodgingSource))}
	n.adoptPin(now, m, pin)
	n.originate(now, m, keyOf(pinEntry, n.Mesh.Self()), listing{state: lost, pin: m.pin, lapsed: pin == m.pin && f.Bool(lodgingLapsed)})
}

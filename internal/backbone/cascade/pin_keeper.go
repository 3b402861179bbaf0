package cascade

import (
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A meeting may be all on one relay, and its clients may go to any other when that is lost. So a pin is lodged with
// keepers. Each writes it in an entry of its own, which the relay that they move to will find.

// nearKeepers is how many keep a pin within a region, so that one which is slow holds up no answer.
const nearKeepers = 2

// lodging is what was last lodged, and with whom.
type lodging struct {
	keepers []*neighbour
	pin     choice
	lapsed  bool
	at      mono.Time
}

// keepers is empty unless this relay has made the pin, or speaks for its region. With no neighbour in its region it is
// all those beyond: its loss may part them.
func (n *Node) keepers(m *meeting) (keepers []*neighbour) {
	if m.pin.at == 0 || m.clients() == 0 {
		return nil
	}
	for _, to := range n.neighbours {
		if !to.OnTrunk() && len(keepers) < nearKeepers {
			keepers = append(keepers, to)
		}
	}
	switch {
	case len(keepers) == 0:
		return slices.Clone(n.neighbours)
	case m.pin == m.ownPin.choice || n.reportsRegion(m):
		return keepers
	}
	return nil
}

// lodgePin tells the keepers what is new, and repeats that while the meeting has clients here.
func (n *Node) lodgePin(now mono.Time, m *meeting) {
	keepers := n.keepers(m)
	news := m.pin != m.lodged.pin || m.lapsed != m.lodged.lapsed || !slices.Equal(keepers, m.lodged.keepers)
	if !news && now.Sub(m.lodged.at) < entryRenewal {
		return
	}
	m.lodged = lodging{keepers, m.pin, m.lapsed, now}
	for _, keeper := range keepers {
		message := appendLodging(tagged.Writer{kindLodging}, m.name, m.pin).Bool(lodgingLapsed, m.lapsed)
		keeper.Link.SendMessage(message.Uint(lodgingAgeMs, m.pinAgeMs(now, m.pin)), link.Urgency(news))
	}
}

func appendLodging(w tagged.Writer, meeting string, pin choice) tagged.Writer {
	return w.Text(lodgingMeeting, meeting).Uint(lodgingAt, pin.at).Uint32(lodgingSource, uint32(pin.source))
}

// keepPin writes an entry that is lost from the start, so that only the next lodging renews it.
func (n *Node) keepPin(now mono.Time, f *tagged.Fields) {
	m, pin := n.meeting(f.Text(lodgingMeeting)), choice{f.Uint(lodgingAt), protocol.SourceID(f.Uint32(lodgingSource))}
	n.hearPin(now, m, pin, uint32(f.Uint(lodgingAgeMs)))
	n.originate(now, m, keyOf(pinEntry, n.Mesh.Self()), listing{state: lost, pin: m.pin, lapsed: pin == m.pin && f.Bool(lodgingLapsed)})
}

// updateKeptPin does not wait for a lodging, since the relay that sent the last may send no more.
func (n *Node) updateKeptPin(now mono.Time, m *meeting) {
	if key := keyOf(pinEntry, n.Mesh.Self()); m.entries.Get(key) != nil {
		n.originate(now, m, key, listing{state: lost, pin: m.pin})
	}
}

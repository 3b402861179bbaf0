package cascade

import (
	"cmp"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The only relay of a region has nobody there to keep a pin for its clients, so it lodges the pin with its nearest
// neighbour. That keeper writes it in an entry of its own, which any relay that the clients move to will find.

// lodging is what a keeper was last sent.
type lodging struct {
	keeper *neighbour
	pin    choice
	lapsed bool
}

// lodgePin tells the keeper what is new, and repeats that while the meeting has clients here.
func (n *Node) lodgePin(now mono.Time, m *meeting) {
	if m.pin.at == 0 || m.clients() == 0 || !n.Mesh.Sole() || len(n.neighbours) == 0 {
		return
	}
	fresh := lodging{m.lodged.keeper, m.pin, m.lapsed}
	due := now.Sub(m.lodgedAt) >= entryRenewal
	if fresh.pin != m.lodged.pin || due || !slices.Contains(n.neighbours, fresh.keeper) {
		fresh.keeper = slices.MinFunc(n.neighbours, func(a, b *neighbour) int { return cmp.Compare(n.Mesh.Delay(a.Relay), n.Mesh.Delay(b.Relay)) })
	}
	if news := fresh != m.lodged; news || due {
		message := tagged.Writer{kindLodging}.Text(lodgingMeeting, m.name).Uint(lodgingAt, m.pin.at).
			Uint32(lodgingSource, uint32(m.pin.source)).Bool(lodgingLapsed, m.lapsed)
		fresh.keeper.Link.SendMessage(message, link.Urgency(news))
		m.lodged, m.lodgedAt = fresh, now
	}
}

// keepPin writes an entry that is lost from the start, so that only the next lodging renews it.
func (n *Node) keepPin(now mono.Time, f *tagged.Fields) {
	m, pin := n.meeting(f.Text(lodgingMeeting)), choice{f.Uint(lodgingAt), protocol.SourceID(f.Uint32(lodgingSource))}
	n.adoptPin(now, m, pin)
	n.originate(now, m, keyOf(pinEntry, n.Mesh.Self()), listing{state: lost, pin: m.pin, lapsed: pin == m.pin && f.Bool(lodgingLapsed)})
}

package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Sit tells the relays that serve a meeting whether a session is on stage, through WatchSeats.
// It is described as a source with no media, and its highest incarnation decides.
func (d *directory) Sit(now mono.Time, who feed.Source, taken bool) {
	says := listing{Source: who, state: ended}
	if taken {
		says.state = live
	}
	d.originate(now, d.meeting(who.Meeting), entryKey{seatEntry, uint32(who.ID)}, says)
}

// WatchSeats has onSeat told of the seats of the meetings that this relay serves or carries, now and at each change.
// It must not call back.
func (n *Node) WatchSeats(onSeat func(meeting string, seat protocol.Seat, taken bool)) {
	n.onSeat = onSeat
	for _, m := range n.meetings.All() {
		n.tellSeats(m)
	}
}

func (n *Node) tellSeats(m *meeting) {
	for key, e := range m.entries.All() {
		if key.kind == seatEntry && e.state == live {
			n.tellSeat(m, e)
		}
	}
}

func (n *Node) tellSeat(m *meeting, e *entry) {
	seat := protocol.Seat{ID: e.key.id, Participant: e.Participant, Name: e.Name, Spotlit: n.pins[m.name].On(e.Participant), Language: e.Voice.Language}
	seat.OffAir = seat.Language == "" && !n.pins[m.name].Airs(media.Camera, false, e.Participant)
	n.onSeat(m.name, seat, e.state == live)
}

// listsPerson is true of a source's entry, and of a seat's.
func (e *entry) listsPerson() bool { return e.key.kind == sourceEntry || e.key.kind == seatEntry }

// isStopped reports whether a ruling stops a source, or takes a seat. Only one that leaves no kind to send does that.
func (e *entry) isStopped(stops func(kind media.Kind, host bool) bool) bool {
	if e.key.kind == seatEntry {
		return stops(media.Camera, e.Host) && stops(media.Microphone, e.Host)
	}
	return stops(e.Kind, e.Host)
}

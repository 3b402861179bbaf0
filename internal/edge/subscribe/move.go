package subscribe

import (
	"slices"

	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/directory"
	"trunkline/internal/sys/mono"
)

// Move takes the client to another room. Its slots keep their numbers, and its view stands.
func (sub *Subscriber) Move(now mono.Time, m *Meeting, member *directory.Member, sound *audio.Meeting) {
	for _, s := range sub.showing {
		s.release() // its status stands for the client
	}
	sub.leave()
	sub.meeting, sub.member, sub.showing, sub.followed = m, member, sub.showing[:0], m.Floor
	m.subscribers = append(m.subscribers, sub)
	if sub.cursors.Moved() { // it starts no stream that its home has not dated
		m.NoteMove(now)
	}
	if sub.out.Listener != nil && !sub.handover.given {
		sub.out.Listener.Enter(sound)
	}
	sub.assign(now)
}

// leave gives up all that the client wants of its room.
func (sub *Subscriber) leave() {
	for i := range sub.slots { // a panic may have left one out of showing
		sub.slots[i].vacate()
	}
	sub.preroll.vacate()
	sub.wantOfFloor(0)
	sub.stopListening()
	sub.meeting.subscribers = slices.DeleteFunc(sub.meeting.subscribers, func(other *Subscriber) bool { return other == sub })
}

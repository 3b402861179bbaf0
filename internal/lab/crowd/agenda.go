package crowd

import (
	"container/heap"

	"trunkline/internal/mono"
)

// agenda is a heap of members by an instant.
type agenda []appointment

// appointment holds the instant, so that comparing two touches neither member.
type appointment struct {
	due    mono.Time
	member *member
	place  *int // where the member keeps its index in this agenda
}

// add takes a member that is never due, for now.
func (a *agenda) add(m *member, place *int) {
	*place, *a = len(*a), append(*a, appointment{mono.Never, m, place})
}

// move changes the instant of the appointment at a place.
func (a *agenda) move(place int, due mono.Time) {
	if (*a)[place].due != due {
		(*a)[place].due = due
		heap.Fix(a, place)
	}
}

// first is the soonest instant.
func (a *agenda) first() mono.Time {
	if len(*a) == 0 {
		return mono.Never
	}
	return (*a)[0].due
}

func (a *agenda) Len() int           { return len(*a) }
func (a *agenda) Less(i, j int) bool { return (*a)[i].due < (*a)[j].due }

func (a *agenda) Swap(i, j int) {
	(*a)[i], (*a)[j] = (*a)[j], (*a)[i]
	*(*a)[i].place, *(*a)[j].place = i, j
}

// Push and Pop complete heap.Interface. Members never leave, so Fix is all that is used.
func (*agenda) Push(any) { panic("unused") }
func (*agenda) Pop() any { panic("unused") }

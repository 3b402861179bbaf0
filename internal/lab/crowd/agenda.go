package crowd

import (
	"container/heap"

	"trunkline/internal/mono"
)

// agenda is a heap of members by when they are due.
type agenda []appointment

// appointment repeats its member's due time, so that comparing two touches neither member.
type appointment struct {
	due    mono.Time
	member *member
}

// add takes a member that is never due, for now.
func (a *agenda) add(m *member) { m.place, *a = len(*a), append(*a, appointment{mono.Never, m}) }

// move follows a change of a member's due time.
func (a *agenda) move(m *member) {
	(*a)[m.place].due = m.due
	heap.Fix(a, m.place)
}

func (a *agenda) Len() int           { return len(*a) }
func (a *agenda) Less(i, j int) bool { return (*a)[i].due < (*a)[j].due }

func (a *agenda) Swap(i, j int) {
	(*a)[i], (*a)[j] = (*a)[j], (*a)[i]
	(*a)[i].member.place, (*a)[j].member.place = i, j
}

// Push and Pop complete heap.Interface. Members never leave, so Fix is all that is used.
func (*agenda) Push(any) { panic("unused") }
func (*agenda) Pop() any { panic("unused") }

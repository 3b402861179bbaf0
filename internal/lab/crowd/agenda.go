package crowd

import "trunkline/internal/sys/mono"

// fanOut is how many children a place in the heap has. Four fill a cache line.
const fanOut = 4

// agenda is a heap of a loop's members by an instant. It knows them by their numbers in the loop, so
// that moving one touches no other member.
type agenda struct {
	heap   []appointment
	places []int32 // by member
}

type appointment struct {
	due    mono.Time
	member int32
}

// add takes the next member, which is never due for now.
func (a *agenda) add() {
	number := int32(len(a.heap))
	a.heap, a.places = append(a.heap, appointment{mono.Never, number}), append(a.places, number)
}

// move changes a member's instant.
func (a *agenda) move(member int32, due mono.Time) {
	place := int(a.places[member])
	for place > 0 && a.heap[(place-1)/fanOut].due > due {
		a.put(place, a.heap[(place-1)/fanOut])
		place = (place - 1) / fanOut
	}
	for child := a.soonestChild(place); child > 0 && a.heap[child].due < due; child = a.soonestChild(place) {
		a.put(place, a.heap[child])
		place = child
	}
	a.put(place, appointment{due, member})
}

func (a *agenda) put(place int, entry appointment) {
	a.heap[place], a.places[entry.member] = entry, int32(place)
}

// soonestChild is zero for a place that has none.
func (a *agenda) soonestChild(place int) int {
	first := place*fanOut + 1
	if first >= len(a.heap) {
		return 0
	}
	// An instant and its place make one number, so that no branch depends on them.
	const latest = mono.Never / fanOut
	soonest := mono.Never
	for i, child := range a.heap[first:min(first+fanOut, len(a.heap))] {
		soonest = min(soonest, min(child.due, latest)*fanOut+mono.Time(i))
	}
	return first + int(soonest&(fanOut-1))
}

// first is the soonest instant.
func (a *agenda) first() mono.Time {
	if len(a.heap) == 0 {
		return mono.Never
	}
	return a.heap[0].due
}

// next is the member that has the soonest instant.
func (a *agenda) next() int32 { return a.heap[0].member }

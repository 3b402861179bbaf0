package sim

import "trunkline/internal/mono"

// event is something that is due at an instant.
type event interface{ happen() }

type call func()

func (c call) happen() { c() }

// agenda is a heap of events. Those of one instant keep the order in which they were added. It does
// without container/heap, whose interface costs an allocation for each step of a run.
type agenda struct {
	items []item
	added uint64
}

type item struct {
	at    mono.Time
	order uint64
	event event
}

func (i *item) before(other *item) bool {
	return i.at < other.at || i.at == other.at && i.order < other.order
}

func (a *agenda) next() mono.Time {
	if len(a.items) == 0 {
		return mono.Never
	}
	return a.items[0].at
}

func (a *agenda) add(at mono.Time, e event) {
	a.added++
	fresh, place := item{at, a.added, e}, len(a.items)
	a.items = append(a.items, fresh)
	for ; place > 0 && fresh.before(&a.items[(place-1)/2]); place = (place - 1) / 2 {
		a.items[place] = a.items[(place-1)/2]
	}
	a.items[place] = fresh
}

func (a *agenda) take() event {
	first, count := a.items[0].event, len(a.items)-1
	last, place := a.items[count], 0
	for child := 1; child < count; child = 2*place + 1 {
		if child+1 < count && a.items[child+1].before(&a.items[child]) {
			child++
		}
		if last.before(&a.items[child]) {
			break
		}
		a.items[place], place = a.items[child], child
	}
	a.items[place] = last
	a.items = a.items[:count]
	return first
}

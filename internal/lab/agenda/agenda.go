// Package agenda holds things until they are due, for the shaper and for whatever runs on virtual time.
package agenda

import "trunkline/internal/sys/mono"

// Agenda is a heap by instant. Things of one instant keep the order in which they were added. It does
// without container/heap, whose interface costs an allocation for each. The zero value is empty.
type Agenda[T any] struct {
	items []item[T]
	added uint64
}

type item[T any] struct {
	rank
	value T
}

type rank struct {
	at    mono.Time
	order uint64
}

func (r rank) before(other rank) bool {
	return r.at < other.at || r.at == other.at && r.order < other.order
}

// Next is when the first thing is due, or mono.Never.
func (a *Agenda[T]) Next() mono.Time {
	if len(a.items) == 0 {
		return mono.Never
	}
	return a.items[0].at
}

// Add holds value until at.
func (a *Agenda[T]) Add(at mono.Time, value T) {
	a.added++
	fresh, place := item[T]{rank{at, a.added}, value}, len(a.items)
	a.items = append(a.items, fresh)
	for ; place > 0 && fresh.before(a.items[(place-1)/2].rank); place = (place - 1) / 2 {
		a.items[place] = a.items[(place-1)/2]
	}
	a.items[place] = fresh
}

// Take removes the first thing. There must be one.
func (a *Agenda[T]) Take() T {
	first, count := a.items[0].value, len(a.items)-1
	last, place := a.items[count], 0
	for child := 1; child < count; child = 2*place + 1 {
		if child+1 < count && a.items[child+1].before(a.items[child].rank) {
			child++
		}
		if last.before(a.items[child].rank) {
			break
		}
		a.items[place], place = a.items[child], child
	}
	a.items[place] = last
	a.items = a.items[:count]
	return first
}

package subscribe

import (
	"slices"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

// A wide link makes up for a late flush at once. A limited one has stood idle meanwhile, and sends its backlog at its own rate,
// so that every picture on it waits twice. Its flush is also the cheapest, at a packet or two. So those go first in a shard that is behind.

// punctualBatch is how much of each Poll they may take.
const punctualBatch = pollBatch / 3

// punctual are the places of the clients on limited links.
type punctual struct {
	places []int32
	cursor int
}

func (p *punctual) set(place int32, member bool) {
	switch i, found := slices.BinarySearch(p.places, place); {
	case member && !found:
		p.places = slices.Insert(p.places, i, place)
	case !member && found:
		p.places = slices.Delete(p.places, i, i+1)
	}
}

// take appends those that are due, in turn.
func (p *punctual) take(now mono.Time, wakes []mono.Time, due []int32) []int32 {
	for i := 0; i < len(p.places) && len(due) < punctualBatch; i++ {
		p.cursor = (p.cursor + 1) % len(p.places)
		if place := p.places[p.cursor]; wakes[place] <= now {
			due = append(due, place)
		}
	}
	return due
}

// setHurry follows an allocation. A relay under a quota, or one that gives layers up, needs the fewest sends more.
func (sub *Subscriber) setHurry(now mono.Time) {
	a, s := &sub.access, sub.scheduler
	ample := s.shed == shedding.Nothing
	first := a.limited && (ample || s.shed == shedding.Delay && !s.quota)
	a.hurried, a.punctual = first || ample && sub.losesOften(now), first && !a.estimator.Shared()
	s.punctual.set(sub.place, first)
}

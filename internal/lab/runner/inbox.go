package runner

import (
	"cmp"
	"slices"
	"sync"

	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/mono"
)

// inbox holds the hosts' sightings until they can be judged in the order of time. Any goroutine may
// add to it, and one at a time may feed from it.
type inbox struct {
	mutex   sync.Mutex  // guards until, facts and fresh
	until   []mono.Time // by host
	facts   []linkaudit.Facts
	fresh   []linkaudit.Crossing
	waiting []linkaudit.Crossing
	ready   []linkaudit.Crossing
}

func (b *inbox) add(host int, seen sightings) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.until[host] = max(b.until[host], seen.Until)
	b.facts, b.fresh = append(b.facts, seen.Facts), append(b.fresh, seen.Crossings...)
}

// complete is the instant up to which every host has told what it saw.
func (b *inbox) complete() mono.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Min(b.until)
}

// feed has an auditor judge what is complete before an instant, and returns how far that is.
func (b *inbox) feed(auditor *linkaudit.Auditor, before mono.Time) mono.Time {
	until := min(before, b.complete())
	b.mutex.Lock()
	b.waiting = append(b.waiting, b.fresh...)
	all, told := b.waiting, b.facts
	b.fresh, b.facts = b.fresh[:0], nil
	b.mutex.Unlock()

	var facts linkaudit.Facts
	for _, more := range told {
		facts.Add(more)
	}
	auditor.Learn(facts)
	b.waiting, b.ready = all[:0], b.ready[:0]
	for i := range all {
		if all[i].At < until {
			b.ready = append(b.ready, all[i])
		} else {
			b.waiting = append(b.waiting, all[i])
		}
	}
	slices.SortFunc(b.ready, func(a, b linkaudit.Crossing) int { return cmp.Compare(a.At, b.At) })
	for i := range b.ready {
		auditor.Observe(&b.ready[i])
	}
	auditor.Advance(until)
	return until
}

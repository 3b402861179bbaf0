package runner

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/sys/mono"
)

// slotLength keeps each list of crossings small, however far the audit falls behind. One list of them
// all would be copied as it grew, and hold the audit up further.
const slotLength = mono.Time(5 * time.Millisecond)

// inbox holds the hosts' sightings until they can be judged in the order of time. Any goroutine may
// add to it, and one at a time may feed from it.
type inbox struct {
	mutex sync.Mutex  // guards what follows
	until []mono.Time // by host
	facts linkaudit.Facts
	slots map[mono.Time]*slot // by their start
	spare []*slot
}

type slot struct{ crossings []linkaudit.Crossing }

func newInbox(hosts int, launch mono.Time) *inbox {
	return &inbox{until: slices.Repeat([]mono.Time{launch}, hosts), slots: map[mono.Time]*slot{}}
}

// add keeps nothing of its argument.
func (b *inbox) add(host int, seen sightings) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.until[host] = max(b.until[host], seen.Until)
	b.facts.Add(seen.Facts)
	for i := range seen.Crossings {
		at := seen.Crossings[i].At
		s := b.slotAt(at - at%slotLength)
		s.crossings = append(s.crossings, seen.Crossings[i])
	}
}

func (b *inbox) slotAt(start mono.Time) *slot {
	s := b.slots[start]
	if s == nil {
		if last := len(b.spare) - 1; last >= 0 {
			s, b.spare = b.spare[last], b.spare[:last]
		} else {
			s = new(slot)
		}
		b.slots[start] = s
	}
	return s
}

// complete is the instant up to which every host has told what it saw.
func (b *inbox) complete() mono.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Min(b.until)
}

// feed has an auditor judge what is complete, and returns how far that is. An end other than
// mono.Never makes it the last call: what lies beyond that is dropped.
func (b *inbox) feed(auditor *linkaudit.Auditor, end mono.Time) mono.Time {
	until := b.complete()
	until = min(end, until-until%slotLength)
	b.mutex.Lock()
	facts := b.facts
	b.facts = linkaudit.Facts{}
	var due []*slot
	for _, start := range slices.Sorted(maps.Keys(b.slots)) {
		if start < until {
			due = append(due, b.slots[start])
			delete(b.slots, start)
		}
	}
	b.mutex.Unlock()

	sorted := make(chan *slot, len(due))
	go func() { // on a core of its own, since the auditor can fill one
		defer close(sorted)
		for _, s := range due {
			slices.SortFunc(s.crossings, func(x, y linkaudit.Crossing) int { return cmp.Compare(x.At, y.At) })
			sorted <- s
		}
	}()
	auditor.Learn(facts)
	for s := range sorted {
		for i := 0; i < len(s.crossings) && s.crossings[i].At < until; i++ {
			auditor.Observe(&s.crossings[i])
		}
		b.mutex.Lock()
		s.crossings, b.spare = s.crossings[:0], append(b.spare, s)
		b.mutex.Unlock()
	}
	auditor.Advance(until)
	return until
}

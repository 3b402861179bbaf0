package webhook

import "slices"

// edition names what a relay's book says. Two books with one Last have had the same events.
type edition struct {
	// Version starts at its reporter's ballot, and rises by one with each change.
	Version uint64 `json:"version"`
	Last    string `json:"last"`
	// Durable says that its reporter had a majority of relays that save it. Earlier releases save none.
	Durable bool `json:"durable,omitempty"`
}

// update brings an older book up to date: by the events that it lacks, or else whole.
type update struct {
	Whole *book `json:"whole,omitempty"`
	// Sent is the events just before the whole book's queue. No disk has them.
	Sent []Event `json:"sent,omitempty"`

	After  string  `json:"after,omitempty"`
	Events []Event `json:"events,omitempty"`
	// Waiting is how many of the newest events are still in the queue.
	Waiting int  `json:"waiting,omitempty"`
	Durable bool `json:"durable,omitempty"`
}

// updateFor returns nil unless this book is the newer.
func (b *book) updateFor(theirs edition) *update {
	if b.Version <= theirs.Version {
		return nil
	}
	if events, remembered := b.since(theirs.Last); remembered {
		return &update{After: theirs.Last, Events: events, Waiting: len(b.Queue), Durable: b.Durable}
	}
	return &update{Whole: b}
}

// since returns the events after one, if the book remembers them all.
func (b *book) since(last string) (events []Event, remembered bool) {
	if last == b.Last {
		return nil, true
	}
	had := slices.IndexFunc(b.recent, func(e Event) bool { return e.ID == last })
	return b.recent[had+1:], had >= 0 || len(b.recent) > 0 && b.recent[0].ID == b.recent[0].idAfter(last)
}

func (b *book) recentlySent() []Event { return b.recent[:max(0, len(b.recent)-len(b.Queue))] }

// take ignores an update that is not newer, or that was made for what the book said before.
func (b *book) take(version uint64, u *update) {
	switch {
	case u == nil || version <= b.Version:
	case u.Whole != nil:
		*b = *u.Whole
		b.recent = slices.Concat(u.Sent, b.Queue)
	case u.After == b.Last:
		b.forgetSightings()
		for _, event := range u.Events {
			b.apply(event)
		}
		b.Version, b.Durable, b.Queue = version, u.Durable, b.Queue[max(0, len(b.Queue)-u.Waiting):]
	}
}

// forgetSightings is for a relay that has reported. Another has seen more since.
func (b *book) forgetSightings() {
	if !b.sighted {
		return
	}
	b.sighted = false
	for _, m := range b.Meetings {
		m.sighting = sighting{}
		for _, s := range m.Sources {
			s.sighting = sighting{}
		}
	}
}

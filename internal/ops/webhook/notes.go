package webhook

import (
	"context"
	"maps"
	"slices"
	"time"

	"trunkline/internal/ops/admin"
	"trunkline/protocol"
)

// firstLook is the type of the event that opens a relay's notes. It is never posted.
const firstLook = "first look"

// takeNotes is a look by a relay that awaits the book.
func (r *Reporter) takeNotes(ctx context.Context) {
	meetings, coverage := r.config.Meetings(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting.notes == nil {
		r.waiting.notes = &book{Meetings: map[string]*meeting{}}
		r.waiting.notes.add(time.Now(), firstLook, "", nil)
	}
	r.waiting.notes.observe(time.Now(), meetings, coverage)
}

func (w *waiting) noted() []Event {
	if w.notes == nil {
		return nil
	}
	return w.notes.Queue
}

// lookForNotes is a look by a relay that has notes to enter.
func (r *Reporter) lookForNotes(ctx context.Context, replies []*reply) (meetings []*admin.Meeting) {
	r.mu.Lock()
	due := len(r.gathered(replies))+len(r.asides(replies)) > 0
	r.mu.Unlock()
	if due {
		meetings, _ = r.config.Meetings(ctx)
	}
	return meetings
}

// gathered is this relay's notes, and its voters'. The caller holds the lock.
func (r *Reporter) gathered(replies []*reply) []Event {
	noted := slices.Clone(r.waiting.noted())
	for _, theirs := range replies {
		noted = append(noted, theirs.Noted...)
	}
	return noted
}

// enter adds the noted events that are newer than the book, and are news to it.
func (b *book) enter(noted []Event, running []*admin.Meeting) {
	after := b.At
	slices.SortStableFunc(noted, func(a, b Event) int { return a.Time.Compare(b.Time) })
	for i, event := range noted {
		switch {
		case !event.Time.After(after):
		case event.Type == firstLook:
			if time.Since(event.Time) >= unreachedFor { // until then its sender may be away, or out of reach
				b.endUnseen(event.Time, noted[i:], running)
			}
		case b.lacks(event):
			b.add(event.Time, event.Type, event.Meeting, event.Source)
		}
	}
}

func (b *book) lacks(event Event) bool {
	switch m := b.Meetings[event.Meeting]; {
	case m == nil:
		return event.Type == MeetingStarted
	case event.Source == nil:
		return event.Type == MeetingEnded && len(m.Sources) == 0
	default:
		return (m.Sources[event.Source.ID] == nil) == (event.Type == SourceStarted)
	}
}

// endUnseen ends what had gone before a relay's first look, which its notes cannot say. Later meetings of that name would
// join it otherwise. What is running now was only out of that relay's reach.
func (b *book) endUnseen(at time.Time, noted []Event, running []*admin.Meeting) {
	began, seen := map[string]time.Time{}, map[string]map[protocol.SourceID]bool{}
	for _, event := range noted {
		if seen[event.Meeting] == nil {
			began[event.Meeting], seen[event.Meeting] = event.Time, map[protocol.SourceID]bool{}
		}
		if event.Source != nil {
			seen[event.Meeting][event.Source.ID] = true
		}
	}
	for _, m := range running {
		for _, s := range m.Sources {
			if seen[m.Name] != nil {
				seen[m.Name][s.ID] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(seen)) {
		m := b.Meetings[name]
		if m == nil {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(m.Sources)) {
			if !seen[name][id] {
				b.add(at, SourceEnded, name, &m.Sources[id].Source)
			}
		}
		if len(m.Sources) == 0 && began[name].Sub(at) >= emptyFor {
			b.add(at, MeetingEnded, name, nil)
		}
	}
}

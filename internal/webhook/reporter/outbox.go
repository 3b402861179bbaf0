package reporter

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

const (
	// Facts wait in their streams while maxQueue events wait for the receiver.
	maxQueue = 32768
	// A copy that lacks steps of more than maxRecent entries in all, beyond the last, is sent the whole outbox.
	maxRecent = 4096
)

// edition names what a relay's outbox says. Two outboxs with one Last and one Step differ only in how many events have been sent.
type edition struct {
	// Version starts at its reporter's ballot, and rises by one with each change.
	Version uint64 `json:"version"`
	// Last is the id of the last event.
	Last string `json:"last"`
	// Step is the version that last changed the table, or zero without one.
	Step uint64 `json:"step,omitempty"`
	// Durable is set in every outbox that has had a reporter.
	Durable bool `json:"durable,omitempty"`
}

// outbox is what the receiver has been told is going on, and what it has yet to be told. It passes from one reporter to the next.
type outbox struct {
	edition
	Meetings map[string]*meeting `json:"meetings"`
	Queue    []facts.Event       `json:"queue"`
	// At is the date of the last event.
	At time.Time `json:"at,omitzero"`
	// Table is nil in the outbox that an early release has stored.
	Table *facts.Table `json:"table,omitempty"`
	// Terms are its lineage, oldest first. An earlier release drops them.
	Terms []term `json:"terms,omitempty"`

	recent []*update // the newest, in order
}

type meeting struct {
	Sources map[protocol.SourceID]*facts.Source `json:"sources"`
}

// update brings an older outbox up to date: by what it lacks, or else whole.
type update struct {
	Whole *outbox `json:"whole,omitempty"`

	After     string         `json:"after,omitempty"`
	AfterStep uint64         `json:"base,omitempty"`
	Events    []facts.Event  `json:"events,omitempty"`
	Changes   []*facts.Table `json:"changes,omitempty"`
	Step      uint64         `json:"step,omitempty"`
	// Waiting is how many of the newest events are still in the queue.
	Waiting int    `json:"waiting,omitempty"`
	Durable bool   `json:"durable,omitempty"`
	Terms   []term `json:"terms,omitempty"` // if one has begun

	size int
}

// begun lists the starts that have had no end, under made-up ids.
func (b *outbox) begun() (starts []facts.Event) {
	for name, m := range b.Meetings {
		starts = append(starts, facts.Event{ID: fmt.Sprintf("%s %q", b.Last, name), Meeting: name})
		for id, source := range m.Sources {
			starts = append(starts, facts.Event{ID: fmt.Sprintf("%s %q %d", b.Last, name, id), Meeting: name, Source: source})
		}
	}
	return starts
}

// startTable gives an outbox that has none a table, which goes on from its events.
func (b *outbox) startTable(now facts.Date) {
	var before facts.Date
	if !b.At.IsZero() {
		before = min(now, facts.DateOf(b.At))
	}
	b.Version++
	b.Table, b.Step, b.recent = facts.Import(now, before, b.begun()), b.Version, nil
}

// enter adds what a fold of the table has made.
func (b *outbox) enter(folded facts.Result) {
	if folded.Change != nil {
		b.Version++
		b.apply(&update{After: b.Last, AfterStep: b.Step, Events: folded.Events, Changes: []*facts.Table{folded.Change}, Step: b.Version})
	}
}

// apply takes all of an update but its changes to the table.
func (b *outbox) apply(u *update) {
	for _, event := range u.Events {
		switch m := b.Meetings[event.Meeting]; {
		case event.Type == facts.MeetingStarted:
			b.Meetings[event.Meeting] = &meeting{Sources: map[protocol.SourceID]*facts.Source{}}
		case event.Type == facts.MeetingEnded:
			delete(b.Meetings, event.Meeting)
		case m == nil || event.Source == nil:
		case event.Type == facts.SourceStarted:
			m.Sources[event.Source.ID] = event.Source
		case event.Type == facts.SourceEnded:
			delete(m.Sources, event.Source.ID)
		}
		b.Last, b.Queue = event.ID, append(b.Queue, event)
		if event.Time.After(b.At) {
			b.At = event.Time
		}
	}
	b.Step, u.size = u.Step, len(u.Events)
	for _, change := range u.Changes {
		u.size += change.Size()
	}
	if u.size == 0 {
		return
	}
	kept, size := len(b.recent), 0
	for ; kept > 0 && size+b.recent[kept-1].size <= maxRecent; kept-- {
		size += b.recent[kept-1].size
	}
	b.recent = append(slices.Delete(b.recent, 0, kept), u)
}

// sent takes the oldest event off the queue.
func (b *outbox) sent() {
	b.Queue = b.Queue[1:]
	b.Version++
}

// updateFor returns nil unless this outbox is the newer.
func (b *outbox) updateFor(theirs edition) *update {
	if b.Version <= theirs.Version {
		return nil
	}
	u := &update{After: theirs.Last, AfterStep: theirs.Step, Step: b.Step, Waiting: len(b.Queue), Durable: b.Durable}
	if len(b.Terms) > 0 && theirs.Version < b.Terms[len(b.Terms)-1].Ballot {
		u.Terms = b.Terms
	}
	if theirs.Last == b.Last && theirs.Step == b.Step {
		return u
	}
	had := slices.IndexFunc(b.recent, func(step *update) bool { return step.After == theirs.Last && step.AfterStep == theirs.Step })
	if had < 0 {
		return &update{Whole: b}
	}
	for _, step := range b.recent[had:] {
		u.Events, u.Changes = append(u.Events, step.Events...), append(u.Changes, step.Changes...)
	}
	return u
}

// take ignores an update that is not newer, or that was made for what the outbox said before.
func (b *outbox) take(version uint64, u *update) {
	switch {
	case u == nil || version <= b.Version:
	case u.Whole != nil:
		*b = *u.Whole
	case u.After == b.Last && (u.Step == 0 || u.AfterStep == b.Step && b.Table != nil):
		if u.Step == 0 && b.Table != nil {
			b.Table, b.recent = nil, nil
		}
		for _, change := range u.Changes {
			b.Table.Apply(change)
		}
		if u.Terms != nil {
			b.Terms = u.Terms
		}
		b.apply(u)
		b.Version, b.Durable, b.Queue = version, u.Durable, b.Queue[max(0, len(b.Queue)-u.Waiting):]
	}
}

// empty reports whether it has no name in it.
func (b *outbox) empty() bool {
	return len(b.Meetings)+len(b.Queue) == 0 && (b.Table == nil || len(b.Table.Spans) == 0)
}

// has reports whether a source is running, or with no source its meeting.
func (b *outbox) has(meeting string, source protocol.SourceID) bool {
	m := b.Meetings[meeting]
	return m != nil && (source == 0 || m.Sources[source] != nil)
}

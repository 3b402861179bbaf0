package webhook

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/visits"
	"trunkline/protocol"
)

const (
	// A meeting has ended when it has been empty for emptyFor, which outlasts a failover or a reload.
	emptyFor = 5 * time.Second
	// A source that is missing for goneFor has ended. It may be between two homes until then.
	goneFor = 2 * time.Second
	// unreachedFor replaces both while the relays that last had it do not answer.
	unreachedFor = 30 * time.Second
	// maxQueue bounds the events that wait for a receiver. The oldest go first.
	maxQueue = 32768
	// A copy that lacks more than maxRecent events is sent the whole book.
	maxRecent = 1024
)

// The types of event.
const (
	MeetingStarted = "meeting.started"
	MeetingEnded   = "meeting.ended"
	SourceStarted  = "source.started"
	SourceEnded    = "source.ended"
)

// Event is the body of one request.
type Event struct {
	// ID is the same on every try, from whichever relay.
	ID      string          `json:"id"`
	Type    string          `json:"type"`
	Time    time.Time       `json:"timestamp"`
	Meeting string          `json:"meeting,omitempty"`
	Source  *Source         `json:"source,omitempty"`
	Visits  []visits.Record `json:"visits,omitempty"`
}

// Source is a sender's camera, microphone or screen.
type Source struct {
	ID          protocol.SourceID `json:"id"`
	Kind        protocol.Kind     `json:"kind"`
	Participant string            `json:"participant"`
	Name        string            `json:"name,omitempty"`
}

// book is what the receiver has been told is going on, and what it has yet to be told. It passes
// from one reporter to the next.
type book struct {
	// Each event's id is made from Last. So two reporters that start from one book and see the same
	// change give it the same id.
	edition
	Meetings map[string]*meeting `json:"meetings"`
	Queue    []Event             `json:"queue"`

	recent  []Event // the newest, sent or not
	sighted bool    // some sightings are set
}

type meeting struct {
	Sources map[protocol.SourceID]*source `json:"sources"`
	sighting
}

type source struct {
	Source
	sighting
}

// sighting is when and where this reporter last saw something. It is not passed on.
type sighting struct {
	at     time.Time
	relays []string // empty for something that came with the book
	missed bool     // by a look since
}

// over reports whether something that is missing now has been so for long enough. One look is never
// enough: relays answer at different instants, and a sender may move in between.
func (s *sighting) over(now time.Time, grace time.Duration, unreached []string) bool {
	if s.at.IsZero() {
		s.at = now
	}
	if slices.ContainsFunc(unreached, func(relay string) bool { return len(s.relays) == 0 || slices.Contains(s.relays, relay) }) {
		grace = unreachedFor
	}
	over := s.missed && now.Sub(s.at) >= grace
	s.missed = now.After(s.at)
	return over
}

// observe queues an event for each change, and returns how many older ones had to make room.
func (b *book) observe(now time.Time, meetings []*admin.Meeting, unreached []string) (dropped int) {
	b.sighted = true
	for _, seen := range meetings {
		if b.Meetings[seen.Name] == nil {
			b.add(now, MeetingStarted, seen.Name, nil)
		}
		m := b.Meetings[seen.Name]
		m.sighting = sighting{at: now, relays: slices.AppendSeq(m.relays[:0], maps.Keys(seen.Relays))}
		for _, s := range seen.Sources {
			if m.Sources[s.ID] == nil && !s.Lost {
				b.add(now, SourceStarted, seen.Name, &Source{ID: s.ID, Kind: s.Kind, Participant: s.Participant, Name: s.Name})
			}
			if kept := m.Sources[s.ID]; kept != nil {
				kept.sighting = sighting{at: now, relays: append(kept.relays[:0], s.Home)}
			}
		}
	}
	for _, end := range b.ends(now, unreached) {
		b.add(now, end.Type, end.Meeting, end.Source)
	}
	dropped = max(0, len(b.Queue)-maxQueue)
	b.Queue = b.Queue[dropped:]
	return dropped
}

// ends lists what has ended, in the order that every reporter would.
func (b *book) ends(now time.Time, unreached []string) (ends []Event) {
	for name, m := range b.Meetings {
		first := len(ends)
		for _, s := range m.Sources {
			if s.over(now, goneFor, unreached) {
				ends = append(ends, Event{Type: SourceEnded, Meeting: name, Source: &s.Source})
			}
		}
		slices.SortFunc(ends[first:], func(a, b Event) int { return cmp.Compare(a.Source.ID, b.Source.ID) })
		if m.over(now, emptyFor, unreached) && len(ends[first:]) == len(m.Sources) {
			ends = append(ends, Event{Type: MeetingEnded, Meeting: name})
		}
	}
	slices.SortStableFunc(ends, func(a, b Event) int { return cmp.Compare(a.Meeting, b.Meeting) })
	return ends
}

func (b *book) add(now time.Time, kind, meeting string, about *Source) {
	var source protocol.SourceID
	if about != nil {
		source = about.ID
	}
	id := fmt.Sprintf("evt_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s %s %d %s", b.Last, kind, source, meeting)))
	b.apply(Event{ID: id, Type: kind, Time: now.UTC().Truncate(time.Millisecond), Meeting: meeting, Source: about})
	b.touch(now)
}

// apply takes the event that follows Last. Nothing else changes what the book says of meetings.
func (b *book) apply(event Event) {
	switch event.Type {
	case MeetingStarted:
		b.Meetings[event.Meeting] = &meeting{Sources: map[protocol.SourceID]*source{}}
	case MeetingEnded:
		delete(b.Meetings, event.Meeting)
	case SourceStarted:
		b.Meetings[event.Meeting].Sources[event.Source.ID] = &source{Source: *event.Source}
	case SourceEnded:
		delete(b.Meetings[event.Meeting].Sources, event.Source.ID)
	}
	b.Last, b.Queue = event.ID, append(b.Queue, event)
	b.recent = append(b.recent[max(0, len(b.recent)+1-maxRecent):], event)
}

// touch raises the version. The clock lifts a book that began afresh above any from before.
func (b *book) touch(now time.Time) { b.Version = max(b.Version+1, uint64(now.UnixMilli())) }

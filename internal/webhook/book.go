package webhook

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/inspect"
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
	maxQueue = 4096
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
	ID      string    `json:"id"`
	Type    string    `json:"type"`
	Time    time.Time `json:"timestamp"`
	Meeting string    `json:"meeting"`
	Source  *Source   `json:"source,omitempty"`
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
	Version uint64 `json:"version"`
	// Last is the newest event's id, from which the next is made. So two reporters that start from
	// one book and see the same change give it the same id.
	Last     string              `json:"last"`
	Meetings map[string]*meeting `json:"meetings"`
	Queue    []Event             `json:"queue"`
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
	relays []string // nil for something that came with the book
}

// over reports whether something that is missing now has been so for long enough.
func (s *sighting) over(now time.Time, grace time.Duration, unreached []string) bool {
	if s.at.IsZero() {
		s.at = now
	}
	if slices.ContainsFunc(unreached, func(relay string) bool { return s.relays == nil || slices.Contains(s.relays, relay) }) {
		grace = unreachedFor
	}
	return now.Sub(s.at) >= grace
}

// observe queues an event for each change, and returns how many older ones had to make room.
func (b *book) observe(now time.Time, meetings []*admin.Meeting, unreached []string) (dropped int) {
	for _, seen := range meetings {
		m := b.Meetings[seen.Name]
		if m == nil {
			m = &meeting{Sources: map[protocol.SourceID]*source{}}
			b.Meetings[seen.Name] = m
			b.add(now, MeetingStarted, seen.Name, nil)
		}
		m.sighting = sighting{now, slices.Collect(maps.Keys(seen.Relays))}
		for _, s := range seen.Sources {
			b.observeSource(now, seen.Name, s)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.Meetings)) {
		m := b.Meetings[name]
		for _, id := range slices.Sorted(maps.Keys(m.Sources)) {
			if s := m.Sources[id]; s.over(now, goneFor, unreached) {
				delete(m.Sources, id)
				b.add(now, SourceEnded, name, &s.Source)
			}
		}
		if m.over(now, emptyFor, unreached) && len(m.Sources) == 0 {
			delete(b.Meetings, name)
			b.add(now, MeetingEnded, name, nil)
		}
	}
	dropped = max(0, len(b.Queue)-maxQueue)
	b.Queue = b.Queue[dropped:]
	return dropped
}

func (b *book) observeSource(now time.Time, name string, seen inspect.Source) {
	sources := b.Meetings[name].Sources
	s := sources[seen.ID]
	if s == nil {
		if seen.Lost {
			return
		}
		s = &source{Source: Source{ID: seen.ID, Kind: seen.Kind, Participant: seen.Participant, Name: seen.Name}}
		sources[seen.ID] = s
		b.add(now, SourceStarted, name, &s.Source)
	}
	s.sighting = sighting{now, []string{seen.Home}}
}

func (b *book) add(now time.Time, kind, meeting string, about *Source) {
	var id protocol.SourceID
	if about != nil {
		id = about.ID
	}
	b.Last = fmt.Sprintf("evt_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s %s %d %s", b.Last, kind, id, meeting)))
	b.Queue = append(b.Queue, Event{ID: b.Last, Type: kind, Time: now.UTC().Truncate(time.Millisecond), Meeting: meeting, Source: about})
	b.touch(now)
}

// touch raises the version. The clock lifts a book that began afresh above any from before.
func (b *book) touch(now time.Time) { b.Version = max(b.Version+1, uint64(now.UnixMilli())) }

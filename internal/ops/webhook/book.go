package webhook

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/visits"
	"trunkline/protocol"
)

const (
	// A meeting has ended when it has been empty for emptyFor, which outlasts a failover or a reload.
	emptyFor = 5 * time.Second
	// A source that is missing for goneFor has ended. It may be between two homes until then.
	goneFor = 2 * time.Second
	// A relay that does not answer is taken to have what it last had, for unreachedFor.
	unreachedFor = 30 * time.Second
	// startNoise is how far apart two answers may put the start of one process.
	startNoise = time.Second
	// maxQueue bounds the events that wait for a receiver. The oldest go first.
	maxQueue = 32768
	// A copy that lacks more than the queue and maxRecent events before it is sent the whole book.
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

	version uint64 // of the book, if this relay made the event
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
	// At is the date of the last event.
	At time.Time `json:"at,omitzero"`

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
	at     time.Time // zero for something that came with the book
	places []place   // where it may still be
	missed bool      // by a look since
}

type place struct {
	relay   string
	at      time.Time
	started time.Time // the relay's process then, or zero for an earlier one than any that is known
}

// look begins a new look, which keeps only the places that it cannot see, or that have restarted since.
func (s *sighting) look(now time.Time, unreached []string, started map[string]time.Time) {
	if s.at.IsZero() {
		s.see(now, nil, unreached...)
		for relay, at := range started {
			s.places = append(s.places, place{relay: relay, at: at})
		}
	}
	s.places = slices.DeleteFunc(s.places, func(p place) bool {
		if slices.Contains(unreached, p.relay) {
			return now.Sub(p.at) >= unreachedFor
		}
		// A relay that has restarted has forgotten the senders who were away, and they may yet come back.
		return started[p.relay].Sub(p.started) < startNoise || now.Sub(p.at) >= cascade.ResumeWithin
	})
}

func (s *sighting) see(now time.Time, started map[string]time.Time, relays ...string) {
	s.at, s.missed = now, false
	for _, relay := range relays {
		s.places = append(s.places, place{relay, now, started[relay]})
	}
}

// over reports whether something that is missing now has been so for long enough. One look is never
// enough: relays answer at different instants, and a sender may move in between.
func (s *sighting) over(now time.Time, grace time.Duration) bool {
	over := s.missed && len(s.places) == 0 && now.Sub(s.at) >= grace
	s.missed = now.After(s.at)
	return over
}

// observe queues an event for each change, and returns how many older ones had to make room.
func (b *book) observe(now time.Time, meetings []*admin.Meeting, coverage admin.Coverage) (dropped int) {
	return b.observeSince(now, now, meetings, coverage)
}

// observeSince dates its events by when the relays were asked. One that was cut off during the look has taken notes since then.
func (b *book) observeSince(asked, now time.Time, meetings []*admin.Meeting, coverage admin.Coverage) (dropped int) {
	b.sighted = true
	for _, m := range b.Meetings {
		m.look(now, coverage.Unreached, nil)
		for _, s := range m.Sources {
			s.look(now, coverage.Unreached, coverage.Started)
		}
	}
	for _, seen := range meetings {
		if b.Meetings[seen.Name] == nil {
			b.add(asked, MeetingStarted, seen.Name, nil)
		}
		m := b.Meetings[seen.Name]
		m.see(now, nil, slices.Collect(maps.Keys(seen.Relays))...)
		for _, s := range seen.Sources {
			if m.Sources[s.ID] == nil && !s.Lost {
				b.add(asked, SourceStarted, seen.Name, &Source{ID: s.ID, Kind: s.Kind, Participant: s.Participant, Name: s.Name})
			}
			if kept := m.Sources[s.ID]; kept != nil {
				kept.places = kept.places[:0] // a source has one home
				kept.see(now, coverage.Started, s.Home)
			}
		}
	}
	for _, end := range b.ends(now) {
		b.add(asked, end.Type, end.Meeting, end.Source)
	}
	dropped = max(0, len(b.Queue)-maxQueue)
	b.Queue = b.Queue[dropped:]
	return dropped
}

// ends lists what has ended, in the order that every reporter would.
func (b *book) ends(now time.Time) (ends []Event) {
	for name, m := range b.Meetings {
		first := len(ends)
		for _, s := range m.Sources {
			if s.over(now, goneFor) {
				ends = append(ends, Event{Type: SourceEnded, Meeting: name, Source: &s.Source})
			}
		}
		slices.SortFunc(ends[first:], func(a, b Event) int { return cmp.Compare(a.Source.ID, b.Source.ID) })
		if m.over(now, emptyFor) && len(ends[first:]) == len(m.Sources) {
			ends = append(ends, Event{Type: MeetingEnded, Meeting: name})
		}
	}
	slices.SortStableFunc(ends, func(a, b Event) int { return cmp.Compare(a.Meeting, b.Meeting) })
	return ends
}

func (b *book) add(now time.Time, kind, meeting string, about *Source) {
	b.Version++
	event := Event{Type: kind, Time: now.UTC().Truncate(time.Millisecond), Meeting: meeting, Source: about, version: b.Version}
	event.ID = event.idAfter(b.Last)
	b.apply(event)
}

func (e Event) idAfter(last string) string {
	return fmt.Sprintf("evt_%.16x", sha256.Sum256(fmt.Appendf(nil, "%s %s %d %s", last, e.Type, e.subject().source, e.Meeting)))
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
	b.Last, b.At, b.Queue = event.ID, event.Time, append(b.Queue, event)
	b.recent = append(b.recent[max(0, len(b.recent)-len(b.Queue)-maxRecent):], event)
}

// sent takes the oldest events off the queue.
func (b *book) sent(count int) {
	b.Queue = b.Queue[count:]
	b.Version++
}

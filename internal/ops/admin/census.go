package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/inspect"
)

// One relay can follow all meetings of the cluster without asking every other all the time. Each of those remembers
// what it last told it, nudges it while that is out of date, and is then asked for the difference.

// nudge is a whole datagram. No inquiry begins with its byte.
var nudge = []byte{0x80}

// census is one relay's part in that, on both sides.
type census struct {
	presences func() []inspect.Presence // this relay's

	mu sync.Mutex
	// told is what the relay toldTo has been told of this one.
	told   outline
	toldTo cluster.RelayID
	// heard is what the others have told this one.
	heard map[cluster.RelayID]*outline
}

// outline is which meetings and sources a relay has.
type outline struct {
	edition  uint64
	meetings map[string]inspect.Presence
	stale    bool
	started  time.Time // its process, or zero if its release does not say
}

// changes brings an outline up to date. An empty Presence is a meeting that has gone.
type changes struct {
	Edition uint64 `json:"edition"`
	// Partial says that the answer's Presences are only those that have changed.
	Partial bool `json:"partial,omitempty"`
	// Uptime is that of the relay's process.
	Uptime time.Duration `json:"uptime,omitempty"`
}

// outline leaves out all that changes without an event.
func (s *Service) outline() map[string]inspect.Presence {
	meetings := map[string]inspect.Presence{}
	for _, p := range s.census.presences() {
		p.Clients = min(p.Clients, 1)
		for i := range p.Sources {
			p.Sources[i].Layers, p.Sources[i].HasFloor = nil, false
		}
		meetings[p.Meeting] = p
	}
	return meetings
}

func samePresence(a, b inspect.Presence) bool { return reflect.DeepEqual(a, b) }

// Nudge tells the relay that calls Meetings if it lacks any news of this one.
func (s *Service) Nudge(reporter cluster.RelayID) {
	c, meetings := &s.census, s.outline()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.toldTo != reporter || !maps.EqualFunc(meetings, c.told.meetings, samePresence) {
		s.Send(reporter, nudge)
	}
}

func (c *census) nudged(by cluster.RelayID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if heard := c.heard[by]; heard != nil {
		heard.stale = true
	}
}

// tellChanges answers a relay that has some edition of this one's outline.
func (s *Service) tellChanges(to cluster.RelayID, since uint64, a *answer) {
	c, meetings := &s.census, s.outline()
	c.mu.Lock()
	defer c.mu.Unlock()
	a.Changes = &changes{Edition: 1 + rand.Uint64N(1<<52), Partial: since != 0 && since == c.told.edition, Uptime: time.Since(s.started)}
	for name, p := range meetings {
		if !a.Changes.Partial || !samePresence(p, c.told.meetings[name]) {
			a.Presences = append(a.Presences, p)
		}
	}
	for name := range c.told.meetings {
		if _, stays := meetings[name]; a.Changes.Partial && !stays {
			a.Presences = append(a.Presences, inspect.Presence{Meeting: name})
		}
	}
	c.told, c.toldTo = outline{edition: a.Changes.Edition, meetings: meetings}, to
}

// Meetings returns every meeting and source in the cluster, without head counts, layers or floors. It asks only
// the relays that have nudged this one, or that it has not heard since they were last out of reach. Calls must not overlap.
func (s *Service) Meetings(ctx context.Context) ([]*Meeting, Coverage) {
	answers, coverage := s.gather(func(relay cluster.Relay) *answer { return s.follow(ctx, relay) })
	s.census.mu.Lock()
	maps.DeleteFunc(s.census.heard, func(id cluster.RelayID, _ *outline) bool {
		return !slices.ContainsFunc(answers, func(a *answer) bool { return a.relay.ID == id })
	})
	coverage.Started = map[string]time.Time{}
	for _, a := range answers {
		coverage.Started[a.relay.Name] = s.census.heard[a.relay.ID].started
	}
	s.census.mu.Unlock()
	return mergeMeetings(answers), coverage
}

// ForgetMeetings is for a relay that has stopped calling Meetings.
func (s *Service) ForgetMeetings() {
	s.census.mu.Lock()
	defer s.census.mu.Unlock()
	clear(s.census.heard)
}

func (s *Service) follow(ctx context.Context, relay cluster.Relay) *answer {
	c := &s.census
	c.mu.Lock()
	heard := c.heard[relay.ID]
	if heard == nil {
		heard = new(outline)
		c.heard[relay.ID] = heard
	}
	stale := heard.stale || heard.edition == 0 || relay.Name == s.Name
	heard.stale = false
	c.mu.Unlock()
	if stale {
		a := s.ask(ctx, relay, question{About: aboutMeetings, Since: &heard.edition})
		if a == nil {
			return nil
		}
		heard.take(a)
	}
	return &answer{Presences: slices.Collect(maps.Values(heard.meetings))}
}

func (o *outline) take(a *answer) {
	o.edition = 0
	if a.Changes != nil {
		o.edition = a.Changes.Edition
		if !a.Changes.Partial && a.Changes.Uptime > 0 {
			o.started = time.Now().Add(-a.Changes.Uptime)
		}
	}
	if a.Changes == nil || !a.Changes.Partial {
		o.meetings = map[string]inspect.Presence{}
	}
	for _, p := range a.Presences {
		o.meetings[p.Meeting] = p
		if p.Clients == 0 && len(p.Sources) == 0 {
			delete(o.meetings, p.Meeting)
		}
	}
}

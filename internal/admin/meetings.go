package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"trunkline/internal/base/inspect"
	"trunkline/internal/visits"
	"trunkline/protocol"
)

// Summary is a meeting in a list.
type Summary struct {
	Name    string `json:"name"`
	Clients int    `json:"clients"`
	Sources int    `json:"sources"`
	Relays  int    `json:"relays"`
}

// Meeting is one that has a client or a source.
type Meeting struct {
	Name    string `json:"name"`
	Clients int    `json:"clients"`
	// Relays has the number of clients on each.
	Relays  map[string]int   `json:"relays"`
	Sources []inspect.Source `json:"sources"`
}

// Trees is a meeting with the way that each of its sources flows.
type Trees struct {
	Coverage
	Meeting
	Hops []inspect.Hop `json:"hops"`
}

// Connection is one of a participant's, with what it is sent.
type Connection struct {
	inspect.Attendee
	inspect.Reception
}

// Participant is all of one participant's connections.
type Participant struct {
	Coverage
	Connections []Connection `json:"connections"`
	// Visits are their records so far.
	Visits []visits.Record `json:"visits,omitempty"`
}

// mergeMeetings sorts by name. Of a source that has moved, only the latest home counts.
func mergeMeetings(answers []*answer) []*Meeting {
	byName := map[string]*Meeting{}
	for _, a := range answers {
		for _, presence := range a.Presences {
			m := byName[presence.Meeting]
			if m == nil {
				m = &Meeting{Name: presence.Meeting, Relays: map[string]int{}, Sources: []inspect.Source{}}
				byName[m.Name] = m
			}
			m.Clients += presence.Clients
			if presence.Clients > 0 {
				m.Relays[a.relay.Name] = presence.Clients
			}
			m.Sources = append(m.Sources, presence.Sources...)
		}
	}
	for _, m := range byName {
		slices.SortFunc(m.Sources, func(a, b inspect.Source) int {
			return cmp.Or(cmp.Compare(a.Participant, b.Participant), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID), cmp.Compare(b.Incarnation, a.Incarnation))
		})
		m.Sources = slices.CompactFunc(m.Sources, func(a, b inspect.Source) bool { return a.ID == b.ID })
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *Meeting) int { return cmp.Compare(a.Name, b.Name) })
}

// trees leaves the name empty for a meeting that no relay has.
func (s *Service) trees(ctx context.Context, meeting string) *Trees {
	answers, coverage := s.askAll(ctx, question{About: aboutMeetings | aboutHops, Meeting: meeting})
	trees := &Trees{Coverage: coverage, Hops: []inspect.Hop{}}
	if found := mergeMeetings(answers); len(found) > 0 {
		trees.Meeting = *found[0]
	}
	for _, a := range answers {
		trees.Hops = append(trees.Hops, a.Hops...)
	}
	return trees
}

func (s *Service) participant(ctx context.Context, meeting, participant string) *Participant {
	answers, coverage := s.askAll(ctx, question{About: aboutReception | aboutHops, Meeting: meeting, Participant: participant})
	found, tree := &Participant{Coverage: coverage}, tree{}
	for _, a := range answers {
		found.Connections, found.Visits = append(found.Connections, a.Connections...), append(found.Visits, a.Visits...)
		for _, hop := range a.Hops {
			tree[branch{hop.Source, hop.To}] = hop
		}
	}
	for _, connection := range found.Connections {
		for i := range connection.Slots {
			connection.Slots[i].Path = tree.path(connection.Slots[i].Source, connection.Relay)
		}
	}
	return found
}

// tree holds the hop by which each source comes to each relay.
type tree map[branch]inspect.Hop

type branch struct {
	source protocol.SourceID
	relay  string
}

// path walks up from a relay. Relays answer at different instants, so it stops at one that it has passed.
func (t tree) path(source protocol.SourceID, relay string) []inspect.Hop {
	path, passed := []inspect.Hop{}, map[string]bool{relay: true}
	for hop, ok := t[branch{source, relay}]; ok && !passed[hop.From]; hop, ok = t[branch{source, hop.From}] {
		path, passed[hop.From] = append(path, hop), true
	}
	slices.Reverse(path)
	return path
}

package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
)

// Relay is one member of the cluster.
type Relay struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	URL    string `json:"url"`
	// Tiebreaker says that its region is one, and so takes no clients.
	Tiebreaker bool `json:"tiebreaker,omitempty"`
	Membership
	// LinkVersion is zero for one that was neither reached nor heard.
	LinkVersion int `json:"link_version,omitempty"`
	// Health is nil for one that was not reached.
	Health *inspect.Health `json:"health,omitempty"`
}

// Trunk is one that the cluster file names.
type Trunk struct {
	Between [2]string `json:"between"`
	// Ways has an item for each gateway that answered: two when all is well.
	Ways []inspect.Way `json:"ways"`
}

// Sender is somebody who sends in a meeting.
type Sender struct {
	Meeting     string `json:"meeting,omitempty"`
	Participant string `json:"participant"`
	Name        string `json:"name,omitempty"`
}

// senderOf leaves the meeting out for somebody who sends in several on this relay.
func (a *answer) senderOf(participant string) Sender {
	var found []Sender
	for _, presence := range a.Presences {
		if i := slices.IndexFunc(presence.Sources, func(s inspect.Source) bool { return s.Participant == participant }); i >= 0 {
			found = append(found, Sender{presence.Meeting, participant, presence.Sources[i].Name})
		}
	}
	if len(found) != 1 {
		return Sender{Participant: participant}
	}
	return found[0]
}

// Status is the whole cluster at a glance.
type Status struct {
	Coverage
	Relays   []Relay   `json:"relays"`
	Trunks   []Trunk   `json:"trunks"`
	Meetings []Summary `json:"meetings"`
	// FailingSenders are those of every relay's Health.
	FailingSenders []Sender `json:"failing_senders,omitempty"`
	// Stopped are relays of the file that have left only because they stopped together.
	Stopped []string `json:"stopped,omitempty"`
	// Placeless are members whose region the file lacks, and DroppedVoters counts the voters that are not among the Relays.
	Placeless     []string `json:"placeless,omitempty"`
	DroppedVoters int      `json:"dropped_voters,omitempty"`
	// Indispensable are the regions whose loss would stop decisions, if there are several.
	Indispensable []string `json:"indispensable,omitempty"`
	// Lines are those that viewers are known to share.
	Lines   inspect.Lines    `json:"lines,omitempty"`
	Offices []inspect.Office `json:"offices,omitempty"`

	expected   *config.Cluster // the asker's own file, if it has one
	restarting bool
}

// Expect makes it a trouble if no relay runs with this file.
func (s *Status) Expect(file *config.Cluster) { s.expected = file }

// ExpectRestarts makes it no trouble if relays differ in what only a restart applies.
func (s *Status) ExpectRestarts() { s.restarting = true }

func digestOf(layout *cluster.Layout) string { return fmt.Sprintf("%08x", layout.Digest()) }

func (s *Service) status(ctx context.Context, about topics) *Status {
	answers, coverage := s.askAll(ctx, question{About: about})
	status := &Status{Coverage: coverage, Trunks: []Trunk{}, Meetings: []Summary{}}
	file := s.Cluster()
	layout, otherVersions := file.Layout, map[string]int{}
	for _, a := range answers {
		maps.Copy(otherVersions, a.OtherVersions)
	}
	for i, member := range layout.Relays() {
		relay := Relay{Name: member.Name, Region: layout.Regions[member.Region].Name, URL: file.Relays[i].HTTP.URL, Membership: s.membershipOf(member)}
		relay.Tiebreaker = layout.Regions[member.Region].Tiebreaker
		if found := slices.IndexFunc(answers, func(a *answer) bool { return a.relay.ID == member.ID }); found >= 0 {
			relay.Health, relay.LinkVersion = answers[found].Health, wire.Version
		}
		relay.LinkVersion = cmp.Or(relay.LinkVersion, otherVersions[member.Name])
		status.Relays = append(status.Relays, relay)
	}
	s.addUnlisted(status, file)
	status.Indispensable = indispensable(layout, s.Members.View().Voters)
	for _, stated := range layout.Trunks {
		trunk := Trunk{Between: [2]string{layout.Regions[stated.Between[0]].Name, layout.Regions[stated.Between[1]].Name}, Ways: []inspect.Way{}}
		for end, from := range trunk.Between {
			for _, a := range answers {
				for _, way := range a.Ways {
					if way.From == from && way.To == trunk.Between[1-end] {
						trunk.Ways = append(trunk.Ways, way)
					}
				}
			}
		}
		status.Trunks = append(status.Trunks, trunk)
	}
	for _, a := range answers {
		for _, part := range a.Lines {
			status.Lines.Add(part)
		}
		for _, participant := range cmp.Or(a.Health, &inspect.Health{}).FailingSenders {
			status.FailingSenders = append(status.FailingSenders, a.senderOf(participant))
		}
	}
	status.Offices = mergeOffices(file.Offices, answers)
	for _, meeting := range mergeMeetings(answers) {
		status.Meetings = append(status.Meetings, Summary{
			Name: meeting.Name, Clients: meeting.Clients, Sources: len(meeting.Sources), Relays: len(meeting.Relays),
		})
	}
	return status
}

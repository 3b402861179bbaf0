package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
)

// Membership is a relay's place in the cluster's log of members.
type Membership struct {
	Zone string `json:"zone,omitempty"`
	// Member is the number under which it joined by itself, or zero for a relay of the file.
	Member uint64        `json:"member,omitempty"`
	Stage  cluster.Stage `json:"stage"`
	Voter  bool          `json:"voter,omitempty"`
}

func (s *Service) membershipOf(relay cluster.Relay) Membership {
	view := s.Members.View()
	described := Membership{Zone: relay.Zone, Stage: relay.Stage, Voter: slices.Contains(view.Voters, relay.ID)}
	if m, found := view.Roster.Find(relay.Name); found && !m.Listed {
		described.Member = m.Number
	}
	return described
}

// describe is for a table.
func (m Membership) describe() string {
	words := []string{"listed"}
	if m.Stage != cluster.Active {
		words[0] = m.Stage.String()
	} else if m.Member != 0 {
		words[0] = "joined"
	}
	if m.Voter {
		words = append(words, "voter")
	}
	return strings.Join(words, ",")
}

// addUnlisted tells of the members that the layout leaves out.
func (s *Service) addUnlisted(status *Status, file *config.Cluster) {
	view := s.Members.View()
	for _, listed := range file.Declared().Relays() {
		if m, _ := view.Roster.Find(listed.Name); m.ExpectedBack && m.Stage >= cluster.Left {
			status.Stopped = append(status.Stopped, m.Name)
		}
	}
	for _, m := range view.Roster.Placeless(file.Declared()) {
		status.Placeless = append(status.Placeless, m.Name)
	}
	for _, voter := range view.Voters {
		if _, found := file.Layout.Find(voter); !found {
			status.DroppedVoters++
		}
	}
}

// indispensable names the regions without which the others have no majority of the voters.
func indispensable(layout *cluster.Layout, voters []cluster.RelayID) (regions []string) {
	for _, region := range layout.Regions {
		own := slices.DeleteFunc(slices.Clone(region.Relays), func(relay cluster.Relay) bool { return !slices.Contains(voters, relay.ID) })
		if len(layout.Regions) > 1 && len(own) > 0 && 2*len(own) >= len(voters) {
			regions = append(regions, region.Name)
		}
	}
	return regions
}

func (s *Status) memberTroubles() (troubles []string) {
	if len(s.Placeless) > 0 {
		troubles = append(troubles, "the cluster file lacks the region of "+strings.Join(s.Placeless, ", ")+
			", which may be serving apart: put it back until they have left, or stop them and run `trunkline recover`")
	}
	voters, unreached, leaderless := s.DroppedVoters, s.DroppedVoters, 0
	for _, relay := range s.Relays {
		switch {
		case !relay.Voter:
			continue
		case relay.Health == nil:
			unreached++
		case relay.Health.Leaderless:
			leaderless++
		}
		voters++
	}
	if voters > 0 && (2*unreached >= voters || unreached > 0 && unreached+leaderless == voters) {
		troubles = append(troubles, fmt.Sprintf("nothing can be decided and no relay can join or leave while %d of %d voters are out of reach: start them, or if they are gone for good run `trunkline recover`", unreached, voters))
	} else if voters > 0 && leaderless == voters {
		troubles = append(troubles, "nothing can be decided and no relay can join or leave while the voters have no leader: if that lasts, run `trunkline recover`")
	}
	return troubles
}

// Relays asks each member for its Health.
func (s *Service) Relays(ctx context.Context) []Relay { return s.status(ctx, aboutHealth).Relays }

// Relay finds one by name.
func (s *Status) Relay(name string) (Relay, bool) {
	if i := slices.IndexFunc(s.Relays, func(relay Relay) bool { return relay.Name == name }); i >= 0 {
		return s.Relays[i], true
	}
	return Relay{}, false
}

// leave is drain, and tells if the relay has had to stay a member.
func (s *Service) leave(r *http.Request) any {
	if problem := s.stop(r, true); problem != nil || s.Members.View().Stage >= cluster.Left {
		return problem
	}
	return &Problem{code: http.StatusConflict, Message: s.Name + " has stopped and is still a member, since no other stays or most voters are out of reach: keep its disk"}
}

// RefuseMeetingsWhile is for the end of a leave. Other relays learn first that it has left, and then tell it of no more changes.
func RefuseMeetingsWhile(leaving func() bool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if leaving() && (strings.HasPrefix(r.URL.Path, Prefix+"/meetings/") || strings.HasPrefix(r.URL.Path, Prefix+"/organisers/")) {
			reply(w, &Problem{code: http.StatusServiceUnavailable, Message: "this relay is leaving the cluster, so nothing was done: ask another"})
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Recovery names the relays that were taken out.
type Recovery struct {
	Removed []string `json:"removed"`
}

func (s *Service) recoverMembers(*http.Request) any {
	removed, err := s.Members.Recover()
	if err != nil {
		return unavailable(err)
	}
	return Recovery{append([]string{}, removed...)}
}

// RegisterWhileJoining adds what a relay can answer before it has joined. config needs only Cluster, Name and Members.
func RegisterWhileJoining(mux *http.ServeMux, config Config) {
	s := &Service{Config: config}
	mux.Handle("POST "+Prefix+"/recover", s.guard(token.Admin, func(w http.ResponseWriter, r *http.Request) {
		reply(w, s.recoverMembers(r))
	}))
	mux.Handle(Prefix+"/", s.guard(token.Read, func(w http.ResponseWriter, _ *http.Request) {
		reply(w, unavailable(fmt.Errorf("%s is %s", s.Name, s.Members.Joining())))
	}))
}

func (c collector) collectMembers(s scrape) {
	view, stages := c.Members.View(), map[cluster.Stage]int{}
	for _, relay := range c.Cluster().Layout.Relays() {
		stages[relay.Stage]++
	}
	for stage := range cluster.Left {
		s.gauge("members", "Relays of the cluster, as this one knows them.", float64(stages[stage]), "stage", stage.String())
	}
	reached := slices.DeleteFunc(c.Backbone.Reachable(), func(relay cluster.Relay) bool { return !slices.Contains(view.Voters, relay.ID) })
	s.gauge("voters", "Relays that agree on the members. With none, no relay can join yet.", float64(len(view.Voters)))
	s.gauge("voters_unreachable", "Those of them to which this relay has no path.", float64(len(view.Voters)-len(reached)))
}

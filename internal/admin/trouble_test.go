package admin_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitreport"
	"trunkline/protocol"
)

// freeze stalls the speaker's camera for some seconds.
func (w *world) freeze() {
	w.speaker.Stalled.Store(true)
	time.Sleep(8 * time.Second)
	w.speaker.Stalled.Store(false)
	w.viewer.Sees(w.t, w.speaker, protocol.High)
	time.Sleep(3 * time.Second)
}

func TestTheWorstOffComeFirstAndAnybodyIsFound(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		w.freeze()
		w.talk("hub-1", "Zoë", token.Audience)
		w.talk("west-1", "Zoë", token.Audience)
		time.Sleep(time.Second)
		r := get[admin.Ranking](w, "hub-1", meetingPath+"/trouble?find=WEST")
		if len(r.People) != 2 || r.People[0].Participant != "bob" || r.People[0].Causes[0].Kind != trouble.Freeze || r.Regions[0].Name != "west" || r.Regions[0].Troubled != 1 || r.More {
			t.Errorf("got %+v", r)
		}
		if bob := get[admin.Participant](w, "hub-1", meetingPath+"/attendees/bob"); len(bob.Visits) != 1 || len(bob.Visits[0].Spells) == 0 {
			t.Errorf("the freeze has left no trace: %+v", bob)
		}
		for find, want := range map[string]int{"ZOE+": 1, "zoe+HUB": 1, "bob+hub": 0, "": 3} {
			if r := get[admin.Ranking](w, "west-1", meetingPath+"/trouble?find="+find); len(r.People) != want {
				t.Errorf("%q finds %+v", find, r.People)
			}
		}
		w.call("hub-1", "GET", meetingPath+"/trouble?limit=0", http.StatusBadRequest)
	})
}

func TestARankingIsExactThoughOneRelayHasAllOfTheFirst(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 9})}
		w.admin = w.adminToken(token.Admin, time.Hour)
		for i := range 8 {
			w.talk("east-2", fmt.Sprint("a", i), token.Audience)
			w.talk("east-3", fmt.Sprint("b", i), token.Audience)
		}
		time.Sleep(time.Second)
		if r := get[admin.Ranking](w, "east-1", meetingPath+"/trouble?limit=8"); len(r.People) != 8 || r.People[7].Participant != "a7" || !r.More || r.All.People != 16 {
			t.Errorf("got %+v", r)
		}
	})
}

func TestAReportHasAllUpToItsRequest(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		w.freeze()
		live := get[admin.Ranking](w, "west-1", meetingPath+"/trouble?find=bob").People[0]
		r := get[visitreport.Report](w, "west-1", meetingPath+"/report")
		if bob := slices.IndexFunc(r.Worst, func(p trouble.Person) bool { return p.Participant == "bob" }); r.Present != 2 || bob < 0 || r.Worst[bob].Frozen != live.Frozen {
			t.Errorf("the ranking has %+v, and the report is %+v", live, r)
		}
		w.call("hub-1", "GET", meetingPath+"/report?at=noon", http.StatusBadRequest)
		w.call("hub-1", "GET", "/meetings/other/report", http.StatusNotFound)
	})
}

func TestAnOfficeIsRankedAndReported(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		w.openOffice("west")
		w.freeze()
		live, report := get[admin.Ranking](w, "east-1", meetingPath+"/trouble?find=Branch"), get[visitreport.Report](w, "east-1", meetingPath+"/report")
		for _, offices := range [][]trouble.Group{live.Offices, report.Offices} {
			if len(offices) != 1 || offices[0].Name != "branch" || offices[0].Troubled != 1 || offices[0].Causes[0].Reason != protocol.SourceStalled {
				t.Errorf("got %+v", offices)
			}
		}
		if len(live.People) != 1 || report.Visits != 2 || len(report.Lacks) > 0 {
			t.Errorf("found %+v, in %d visits that lack %q", live.People, report.Visits, report.Lacks)
		}
	})
}

func TestSomebodyWhoseLineIsCutIsFrozenAndThenLost(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		laptop, as := relaytest.Network(t).NewMachine(), w.client("west-1", "cy", token.Audience)
		as.View = &protocol.View{Stage: &protocol.Tile{Source: w.speaker.ID}}
		defer must(client.Join(schedule.WithHost(t.Context(), laptop), as)).Close()
		found := func(after time.Duration) trouble.Person {
			time.Sleep(after)
			r := get[admin.Ranking](w, "hub-1", meetingPath+"/trouble?find=cy")
			if len(r.People) != 1 {
				t.Fatalf("got %+v", r)
			}
			return r.People[0]
		}
		if cy := found(10 * time.Second); cy.Score() > 0 {
			t.Errorf("on a good line: %+v", cy)
		}
		laptop.Pause()
		defer laptop.Resume()
		if cy := found(5 * time.Second); cy.Now.Kind != trouble.Freeze || cy.Now.Reason != inspect.LastMileSilent {
			t.Errorf("after 5 s: %+v", cy)
		}
		if cy := found(time.Minute); time.Since(cy.LostAt).Round(5*time.Second) != 65*time.Second {
			t.Errorf("after 65 s: %+v", cy)
		}
		w.talk("hub-1", "cy", token.Audience)
		if cy := found(5 * time.Second); !cy.LostAt.IsZero() {
			t.Errorf("on another device: %+v", cy)
		}
	})
}

func TestTheTimeThatALineWasDownIsNotBlamedOnARelay(t *testing.T) {
	t.Parallel()
	for _, down := range []time.Duration{6 * time.Second, 40 * time.Second} {
		relaytest.Run(t, down.String(), func(t *testing.T) {
			w := newWorld(t)
			laptop, as := relaytest.Network(t).NewMachine(), w.client("west-1", "cy", token.Audience)
			as.View = &protocol.View{Stage: &protocol.Tile{Source: w.speaker.ID}}
			defer must(client.Join(schedule.WithHost(t.Context(), laptop), as)).Close()
			time.Sleep(10 * time.Second)
			laptop.Pause()
			time.Sleep(down)
			laptop.Resume()
			time.Sleep(10 * time.Second)
			people := get[admin.Ranking](w, "hub-1", meetingPath+"/trouble?find=cy").People
			if len(people) != 1 || len(people[0].Causes) == 0 || people[0].Causes[0].Reason != inspect.LastMileSilent || people[0].Causes[0].Seconds < down.Seconds()-1 {
				t.Errorf("got %+v", people)
			}
		})
	}
}

package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const withOffices = `
zones: 2
regions: {east: 3, west: 2}
offices:
  - {name: branch, copies: 2, region: west, line: {capacity: 40Mbps}}
meetings:
  - {name: talk, attendees: {east: 10, branch: 80}, senders: {east: 1}}
events:
  - {at: 1s, crash: east-1}
`

func edited(from, to string) (*Scenario, error) {
	return Parse("keys.yaml", []byte(strings.Replace(withOffices, from, to, 1)))
}

func TestAGroupIsOneEventForEachOfItsRelays(t *testing.T) {
	for group, want := range map[string]string{
		"zone-a": "east-1 east-3 west-1", "east/zone-b": "east-2", "west": "west-1 west-2", "all": "east-1 east-2 east-3 west-1 west-2",
	} {
		for _, kind := range []EventKind{Crash, Pause, Isolate, Drain} {
			s, err := edited("crash: east-1", string(kind)+": "+group)
			if err != nil {
				t.Fatal(err)
			}
			var victims []string
			for i, event := range s.Events {
				victims = append(victims, event.Victim)
				if event.Kind != kind || event.Sibling != i || event.GroupName != group {
					t.Errorf("%s: event %d is %+v", group, i, event)
				}
			}
			if got := strings.Join(victims, " "); got != want {
				t.Errorf("%s %s hits %s, want %s", kind, group, got, want)
			}
		}
	}
}

func TestAnOfficesNumberIsForEachCopy(t *testing.T) {
	s, err := edited("at: 1s, crash: east-1", "at: joining+5s, line: branch-2, set: {capacity: 1Mbps}")
	if err != nil {
		t.Fatal(err)
	}
	s.ScaleAudience(0.5)
	if got := s.Audience(&s.Meetings[0]); !reflect.DeepEqual(got, []int{5, 80}) {
		t.Errorf("the regions have %v", got)
	}
	if e := s.Events[0]; len(s.Events) != 1 || e.Office != 1 || !e.Joining || e.At != 5*time.Second || s.Runnable() != nil {
		t.Errorf("got %+v, and %v", s.Events, s.Runnable())
	}
}

func TestMistakesInOutagesAndOffices(t *testing.T) {
	for _, test := range [][3]string{
		{"zones: 2", "zones: 0", "must be from 1 to 26"},
		{"crash: east-1", "crash: zone-c", `no zone "zone-c"`},
		{"crash: east-1", "crash: recorder", "no meeting has record"},
		{"crash: east-1", "crash: branch-1-box-1", "no relay"},
		{"crash: east-1", "drain: east-1, silent: true", "does not go with drain"},
		{"crash: east-1", "grey: east-1", "say what changes"},
		{"crash: east-1", "line: shop, set: {loss: 1%}", `no office "shop"`},
		{"crash: east-1", "hands: 0%", "say what share"},
		{"crash: east-1", "add: {north: 1}", `no region "north"`},
		{"crash: east-1", "drain: east-5}\n  - {at: 2s, add: {east: 2}", "east-5 has not been added by then"},
		{"crash: east-1", "add: {east: 0}", "must be from 1"},
		{"at: 1s", "at: joining+99s", "before the run ends"},
		{"name: branch", "name: east", "already an office or a region"},
		{"senders:", "activity: {chat: -1}, senders:", "each rate"},
	} {
		if _, err := edited(test[0], test[1]); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: got %v, want %q", test[1], err, test[2])
		}
	}
}

func TestAddedRelaysAreNumberedOnAndJoinGroupsOnlyLater(t *testing.T) {
	s, err := edited("crash: east-1", "pause: east/zone-a}\n  - {at: 2s, add: {east: 2}}\n  - {at: 3s, drain: east/zone-a")
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, event := range s.Events {
		got = append(got, string(event.Kind)+" "+event.Victim)
	}
	if want := "pause east-1, pause east-3, add east-4, add east-5, drain east-1, drain east-3, drain east-5"; strings.Join(got, ", ") != want {
		t.Errorf("got %v", got)
	}
}

package hosts_test

import (
	"testing"

	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/scenario"
)

func TestAFullRelayThatMayFailIsNeverAloneOnItsHost(t *testing.T) {
	crash := []scenario.Event{{Kind: scenario.Crash}}
	for _, c := range []struct {
		hosts, attendees int
		events           []scenario.Event
		refused          bool
	}{{1, 2000, crash, false}, {3, 2000, crash, false}, {4, 2000, crash, true}, {4, 2000, nil, false}, {4, 400, crash, false}} {
		s := &scenario.Scenario{Regions: []scenario.Region{{Name: "a", Relays: 4}}, Meetings: []scenario.Meeting{{Attendees: []int{c.attendees}}}, Events: c.events}
		placement, _ := hosts.Place(s, 0, c.hosts)
		if err := placement.Check(s); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

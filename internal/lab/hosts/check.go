package hosts

import (
	"fmt"
	"slices"

	"trunkline/internal/lab/scenario"
)

// mostDisplaced attendees take about half a gigabit. With more between two hosts, the shapers' packets wait behind them.
const mostDisplaced = 200

// Check refuses a placement whose run could only be void: one in which the loss of a host's only relay sends a crowd's
// media through the hosts' network, and fewer hosts would avoid that.
func (p Placement) Check(s *scenario.Scenario) error {
	displacing := []scenario.EventKind{scenario.Crash, scenario.Drain, scenario.Pause, scenario.Isolate}
	if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return slices.Contains(displacing, e.Kind) }) {
		return nil
	}
	relaysOn := map[int]int{}
	for index := range s.Relays() {
		relaysOn[p.Of(index)]++
	}
	for index, relay := range s.Relays() {
		host, region := p.Of(index), s.Regions[relay.Region]
		if relaysOn[host] > 1 || region.Relays == 1 {
			continue
		}
		if attendees := (Placement{host, p.Homes}).Attendees(s); attendees > mostDisplaced {
			return fmt.Errorf("%s would be alone on host %d, so a fault would send its %d attendees' media between hosts: use fewer hosts, or more relays in %s",
				relay.Name, host, attendees, region.Name)
		}
	}
	return nil
}

package sim_test

import (
	"testing"

	"trunkline/internal/lab/sim"
)

// runOffice has 16 viewers, whose line has room for a third of what they ask for.
func runOffice(t *testing.T, relays int, events string) *sim.Result {
	return runLines(t, `offices: [{name: branch, region: east, relays: %d, line: {capacity: 10Mbps, delay: 10ms, loss: 0.2%%}}]
meetings:
  - {name: m, attendees: {branch: 16}, senders: {east: 5}, join_over: 2s, audio: {}, speaker: {every: 3s},
     views: [{share: 50%%, mode: follow, tiles: 2}, {share: 50%%, mode: explicit, tiles: 2}]}
events: [%s]`, relays, events)
}

func TestAnOfficesRelaysTakeOneCopyThroughFaults(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{
		"each box crashes": "{at: 1s, crash: branch-box-1, restart_after: 2s}, {at: 7s, crash: branch-box-2, silent: true}",
		"each box stops":   "{at: 1s, drain: branch-box-1, restart_after: 3s}, {at: 7s, pause: branch-box-2, for: 1s}",
		"each relay fails": "{at: 1s, crash: east-1, restart_after: 1s}, {at: 5s, drain: east-2, restart_after: 1s}, {at: 11s, pause: east-3}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runOffice(t, 2, events)
			if failure := result.Failure(); failure != "" {
				t.Error(failure)
			}
			if asked, office := *result.Clients.AskedLayerShare, result.Clients.Offices[0]; asked < 0.99 || *office.Overhead > 1.25 || office.OfferedMbps > 3.5 {
				t.Errorf("an asked-layer share of %.3f took %.1f Mbps, or %.2f times one copy", asked, office.OfferedMbps, *office.Overhead)
			}
		})
	}
}

func TestALineDoesNotCollapseWhenItsOnlyRelayDies(t *testing.T) {
	t.Parallel()
	const events = "{at: 5s, crash: branch-box-1, silent: true, restart_after: 5s}"
	result := runOffice(t, 1, events)
	if office := result.Clients.Offices[0]; office.CarriedMbps < 0.99*office.OfferedMbps || *office.StageAllShare < 0.9 {
		t.Errorf("the line carried %.2f of %.2f Mbps, and the stage played %.3f of the time", office.CarriedMbps, office.OfferedMbps, *office.StageAllShare)
	}
	if again := runOffice(t, 1, events); again.Trace != result.Trace {
		t.Error("the run does not replay")
	}
}

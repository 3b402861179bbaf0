package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// withKeys runs a small meeting that has an office behind a line, and some events.
func withKeys(t *testing.T, line, events string) *sim.Result {
	t.Helper()
	s, err := scenario.Parse("keys.yaml", fmt.Appendf(nil, `
duration: 12s
zones: 3
regions: {east: 3, west: 3}
trunks: [{between: [east, west]}]
offices: [{name: branch, region: west, line: {%s}}]
meetings: [{name: talk, attendees: {east: 6, branch: 6}, senders: {east: 3}, join_over: 3s, audio: {}}]
events: [%s]
`, line, events))
	if err != nil {
		t.Fatal(err)
	}
	return run(s)
}

func TestAZoneFailsAsOneEventWhilePeopleJoin(t *testing.T) {
	t.Parallel()
	result := withKeys(t, "", "{at: joining+1500ms, within: 100ms, crash: zone-b, restart_after: 5s}")
	events := result.Clients.Events
	if len(events) != 1 || events[0].What != "crash zone-b" || events[0].At >= 0 || events[0].FrozenSeconds == 0 {
		t.Errorf("the events are %+v", events)
	}
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
}

func TestASilentCrashTakesLongerToNotice(t *testing.T) {
	t.Parallel()
	loud, silent := withKeys(t, "", "{at: 3s, crash: east/zone-a}"), withKeys(t, "", "{at: 3s, crash: east/zone-a, silent: true, restart_after: 5s}")
	quick := 200.0 // a gap that is shorter is no freeze, and gives no sample
	if resumed := loud.Clients.ResumeDisplaced.P50; resumed != nil {
		quick = *resumed
	}
	const overdue = 250 // the least silence after which neighbours call the clients
	if slow := *silent.Clients.ResumeDisplaced.P50; slow < max(overdue, quick+50) {
		t.Errorf("displaced streams resume in %.0f ms, and in %.0f ms after a silent crash", quick, slow)
	}
	if failure := silent.Failure(); failure != "" {
		t.Error(failure)
	}
}

func TestAGreyRelayIsSlowOnItsLAN(t *testing.T) {
	t.Parallel()
	well, grey := withKeys(t, "", ""), withKeys(t, "", "{at: 0s, grey: east-1, set: {delay: 80ms}}")
	if usual, slow := *well.Clients.TileDelay.P99, *grey.Clients.TileDelay.P99; slow < max(80, usual+40) {
		t.Errorf("tiles are %.0f ms late, and %.0f ms with a grey relay", usual, slow)
	}
}

func TestAnOfficeSharesItsLine(t *testing.T) {
	t.Parallel()
	wide := withKeys(t, "capacity: 40Mbps, delay: 10ms", "")
	if f := wide.Clients; wide.Failure() != "" || *f.OfficeStageShareMin < 0.98 || *f.OfficeSoundLostMax > 0.02 || f.Offices[0].CarriedMbps < 10 {
		t.Errorf("behind a wide line: %+v\n%s", f.Offices, wide.Failure())
	}
	// Any one of them would fit.
	thin := withKeys(t, "capacity: 40Mbps, delay: 10ms", "{at: 0s, line: branch, set: {capacity: 4Mbps}}")
	if office := thin.Clients.Offices[0]; office.CarriedMbps > 4.1 || office.CarriedMbps < 1 || office.OfferedMbps <= office.CarriedMbps {
		t.Errorf("behind 4 Mbps: %+v", office)
	}
}

func TestAnOfficeComesBackWhenItsLineDoes(t *testing.T) {
	t.Parallel()
	result := withKeys(t, "delay: 10ms", "{at: 2s, line: branch, set: {loss: 100%}, for: 4s}")
	if stage, lost := *result.Clients.OfficeStageShareMin, *result.Clients.OfficeSoundLostMax; stage > 0.67 || stage < 0.4 || lost < 0.4 {
		t.Errorf("the stage played for %.2f of the time, and %.2f of the sound was lost", stage, lost)
	}
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
}

func TestRaisedHandsAreAcknowledged(t *testing.T) {
	t.Parallel()
	result := withKeys(t, "", "{at: 1s, hands: 100%, over: 2s}")
	if hands := result.Clients.HandAck; hands.Count != 12 || hands.Max == nil || result.Failure() != "" {
		t.Errorf("hands: %+v\n%s", hands, result.Failure())
	}
}

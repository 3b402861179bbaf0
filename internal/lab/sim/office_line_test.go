package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// holdOffice holds an office at an all-hands to every promise.
func holdOffice(t *testing.T, seed int, office, audience, rest string) *sim.Result {
	t.Helper()
	s, err := scenario.Parse("office", fmt.Appendf(nil, `name: office
seed: %d
regions: {east: 3}
offices: [{name: branch, region: east, %s}]
meetings: [{name: m, %s, senders: {east: 7}, audio: {}, speaker: {every: 4s}, views: [{share: 100%%, mode: follow, tiles: 5}]}]
%s`, seed, office, audience, rest))
	if err != nil {
		t.Fatal(err)
	}
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Errorf("seed %d: %s", seed, failure)
	}
	return result
}

func TestViewersFillALineWithoutOverflowingIt(t *testing.T) {
	t.Parallel()
	for name, line := range map[string]string{
		"a short queue": "capacity: 40Mbps, delay: 8ms, queue: 50ms",
		"a long queue":  "capacity: 14Mbps, delay: 15ms, queue: 300ms",
		"jitter":        "capacity: 30Mbps, delay: 10ms, jitter: 1ms, loss: 0.3%, queue: 100ms",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holdOffice(t, 1, "line: {"+line+"}", "attendees: {branch: 24}, join_over: 12s", "duration: 3s")
		})
	}
}

func TestALineTakesTheViewersOfADeadOfficeRelayAndGivesThemBack(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 2; seed++ {
		office := holdOffice(t, seed, "relays: 1, line: {capacity: 50Mbps, delay: 9ms, loss: 0.3%, queue: 100ms}", "attendees: {branch: 70}, join_over: 3s",
			"duration: 16s\nevents: [{at: 4s, crash: branch-box-1, silent: true, restart_after: 8s}]").Clients.Offices[0]
		if office.OfferedMbps > 1.1*office.CarriedMbps {
			t.Errorf("seed %d: the line carried %.1f of %.1f Mbps", seed, office.CarriedMbps, office.OfferedMbps)
		}
	}
}

// The narrower line holds the load, so only the keyframes of a new speaker would show it by losses.
func TestKeyframesOverflowNoLineThatHasNarrowed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/faults/zone-and-office.yaml")
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed + 1
			if failure := run(s).Failure(); failure != "" {
				t.Error(failure)
			}
		})
	}
}

package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// runLines holds a scenario to the promises that a line's first overflow does not break.
func runLines(t *testing.T, format string, args ...any) *sim.Result {
	s, err := scenario.Parse("lines", fmt.Appendf(nil, "name: lines\nseed: 1\nduration: 15s\nregions: {east: 3}\n"+format, args...))
	if err != nil {
		t.Fatal(err)
	}
	result := run(s)
	for _, promise := range sim.PromiseNames {
		if tally := result.Promises[promise]; tally.Violations > 0 && promise != audit.BaseLast && promise != audit.Resume3s {
			t.Error(promise, tally.Examples)
		}
	}
	return result
}

func TestViewersShareAnOfficesLine(t *testing.T) {
	t.Parallel()
	const mbps = 10
	for name, c := range map[string]struct {
		line, events           string
		stage, sound, from, to float64 // shares of the time, and of the line
	}{
		"a short queue":  {"queue: 50ms", "", 0.98, 0.99, 0.75, 1},
		"a long queue":   {"queue: 300ms", "", 0.98, 0.99, 0.75, 1},
		"a policer":      {"policer: 100kB", "", 0.98, 0.99, 0.75, 1},
		"a download":     {"queue: 50ms, download: true", "", 0.7, 0.98, 0.4, 0.75},
		"a relay's loss": {"queue: 50ms", "{at: 5s, crash: busiest, restart_after: 3s}", 0.9, 0.97, 0.7, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			office := runLines(t, `offices: [{name: branch, region: east, line: {capacity: %dMbps, delay: 10ms, %s}}]
meetings: [{name: m, attendees: {branch: 16}, senders: {east: 9}, join_over: 4s, audio: {}}]
events: [%s]`, mbps, c.line, c.events).Clients.Offices[0]
			if *office.StageAllShare < c.stage || 1-*office.SoundLost < c.sound || office.CarriedMbps < c.from*mbps || office.OfferedMbps > c.to*mbps {
				t.Errorf("the stage played %.3f of the time, %.3f of sound was lost, and the line carried %.1f of %.1f Mbps",
					*office.StageAllShare, *office.SoundLost, office.CarriedMbps, office.OfferedMbps)
			}
		})
	}
}

func TestSeparateBadLinesAtOneAddressAreNotRationed(t *testing.T) {
	t.Parallel()
	for name, access := range map[string]string{
		"random loss": "capacity: 1500kbps, loss: 10%, queue: 60ms",
		"policers":    "capacity: 1500kbps, policer: 30kB",
		"downloads":   "capacity: 8Mbps, queue: 40ms, download: true",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const pictureSeconds = 7 * 15
			frozen := runLines(t, `meetings:
  - {name: m, attendees: {east: 12}, senders: {east: 7}, join_over: 3s, audio: {}, views: [{share: 100%%, mode: follow, tiles: 6, access: {delay: 15ms, %s}}]}`,
				access).Clients.FrozenSeconds
			if frozen > 0.1*pictureSeconds {
				t.Errorf("pictures were frozen for %.1f of %d s", frozen, pictureSeconds)
			}
		})
	}
}

func TestAnOfficesLineIsUsedAgainAsSoonAsItWidens(t *testing.T) {
	t.Parallel()
	result := runLines(t, `offices: [{name: branch, region: east, line: {capacity: 24Mbps, delay: 10ms, queue: 100ms}}]
meetings: [{name: m, attendees: {branch: 36}, senders: {east: 9}, join_over: 8s, audio: {}, speaker: {every: 4s}}]
events: [{at: 0s, line: branch, set: {capacity: 14Mbps}, for: 9s}]`)
	const meanMbps = (14*9 + 24*6) / 15
	if carried := result.Clients.Offices[0].CarriedMbps; carried < 0.85*meanMbps {
		t.Errorf("the line carried %.1f of %d Mbps", carried, meanMbps)
	}
}

package sim_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// galleries has the views and lines of the all-hands, on a relay that is full or short of CPU.
const galleries = `
name: galleries
seed: %d
duration: 5s
regions: {a: 2}
meetings:
  - name: m
    senders: {a: 10}
    attendees: {a: 12}
    join_over: 1s
    speaker: {every: 1s}
    views:
      - {share: 40%%, mode: explicit, stage: high, tiles: 8, tile_layer: low}
      - {share: 20%%, mode: explicit, stage: high, tiles: 4, tile_layer: medium, page_every: 2s}
      - {share: 30%%, mode: follow, stage: high, tiles: 8, tile_layer: low, access: {capacity: 25Mbps, delay: 12ms, jitter: 2ms, loss: 0.3%%}}
      - {share: 10%%, mode: explicit, stage: high, tiles: 3, tile_layer: low, access: {capacity: 1400kbps, delay: 30ms, jitter: 5ms, loss: 1%%, queue: 150ms}}
events:
  - %s
`

// TestFullSocketsCostTimeButNoRightAnswer drops packets to clients before the audit has seen them. It takes -seeds.
func TestFullSocketsCostTimeButNoRightAnswer(t *testing.T) {
	t.Parallel()
	sweep(t, "overflows", func(uint64, *sim.Result) {})
}

func overflowing(t *testing.T, seed uint64) *sim.Result {
	event := []string{"{at: 1s, throttle: all, to: 70%, for: 3s}", "{at: 2s, crash: busiest}", "{at: 2s, drain: busiest}", "{at: 1s, stutter: busiest, stop: 100ms, run: 100ms, for: 3s}"}[seed/6%4]
	s, err := scenario.Parse("galleries", fmt.Appendf(nil, galleries, seed, event))
	if err != nil {
		t.Fatal(err)
	}
	if seed%5 == 0 {
		withSound(s)
	}
	every := []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second}[seed%3]
	stalls := []time.Duration{0, 0, 2 * time.Second}[seed/24%3]
	return runWith(s, sim.Options{OverflowEvery: every, StallEvery: stalls, Packed: seed%2 == 0})
}

func TestTheAuditBlamesNoRelayForARepairOfWhatAFullSocketDropped(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{225, 254, 377} {
		if wrong := wrongAnswers(overflowing(t, seed), audit.OrderedOnce); wrong != "" {
			t.Errorf("seed %d: %s", seed, wrong)
		}
	}
}

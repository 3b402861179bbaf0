package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestThoseWhoOpenOneLinkAreSpreadAndARestartedRelayFillsAgain(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("one-link", []byte(`
regions: {east: 4}
duration: 14s
meetings:
  - name: main
    attendees: {east: 160}
    relay_skew: 8
    join_over: 1s
    senders: {east: 3}
    audio: {}
    views: [{share: 100%, mode: follow, stage: low, tiles: 2, tile_layer: low}]
events: [{at: 1s, drain: east-1, restart_after: 2s}]`))
	if err != nil {
		t.Fatal(err)
	}
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	figures := result.Clients
	if start, end := *figures.LoadSpreadStart, *figures.LoadSpreadEnd; max(start, end) > 1.15 {
		t.Errorf("the fullest relay has %.2f of the mean at the start, and %.2f at the end", start, end)
	}
	if figures.FrozenSeconds > 0.02 {
		t.Errorf("the moves froze each attendee for %.3f s", figures.FrozenSeconds)
	}
}

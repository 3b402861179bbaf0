package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestThoseWhoMoveToARelayThatDrainsNextKeepTheirPictures(t *testing.T) {
	t.Parallel()
	for seed := range 3 {
		s, err := scenario.Parse("drains.yaml", fmt.Appendf(nil, `
seed: %d
duration: 12s
regions: {east: 7}
meetings:
  - {name: talk, attendees: {east: 40}, senders: {east: 3}, join_over: 1s, speaker: {every: 20s},
     views: [{share: 100%%, mode: explicit, stage: low, tiles: 2, tile_layer: low}]}
events: [{at: 3s, drain: east-5, restart_after: 4s}, {at: 3400ms, drain: east-6, restart_after: 4s}, {at: 3800ms, drain: east-7, restart_after: 4s}]
`, seed))
		if err != nil {
			t.Fatal(err)
		}
		result := run(s)
		if failure := result.Failure(); failure != "" {
			t.Fatal(failure)
		}
		if gaps := result.Clients.DrainGapDisplaced; gaps.Max == nil {
			t.Errorf("seed %d: a picture never plays again", seed)
		} else if *gaps.Max > 300 {
			t.Errorf("seed %d: a gap of %.0f ms", seed, *gaps.Max)
		}
	}
}

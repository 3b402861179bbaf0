package sim_test

import (
	"sync/atomic"
	"testing"

	"trunkline/internal/lab/scenario"
)

// Each seed keeps the promises. The delay depends on whom its faults strike, so each limit is for a share of the seeds.
func TestViewersOnHTTPSKeepThePromises(t *testing.T) {
	t.Parallel()
	var lateOffices, lateHomes atomic.Int32
	eachSeed(1, 20, func(seed uint64) {
		s, err := scenario.Load("../../../scenarios/https.yaml")
		if err != nil {
			t.Error(err)
			return
		}
		s.Seed = seed
		result := run(s)
		if failure := result.Failure(); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
		for _, view := range result.Clients.Views {
			switch delay := view.StageDelay.P99; {
			case (view.Name == "main/office" || view.Name == "main/home") && *delay > 700:
				t.Errorf("seed %d: the stage of %s is %.0f ms late at the 99th percentile", seed, view.Name, *delay)
			case view.Name == "main/office" && *delay > 100:
				lateOffices.Add(1)
			case view.Name == "main/home" && *delay > 600:
				lateHomes.Add(1)
			}
		}
	})
	if offices, homes := lateOffices.Load(), lateHomes.Load(); offices > 14 || homes > 1 {
		t.Errorf("of 20 seeds, the stage's delay is over its limit at the 99th percentile on %d in the office, and %d at home", offices, homes)
	}
}

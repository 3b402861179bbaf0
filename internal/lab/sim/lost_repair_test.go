package sim_test

import (
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
)

// About one seed in 70 leaves a tile standing for a second.
func TestNoRelayIsBlamedForARepairThatDiedWithAGateway(t *testing.T) {
	t.Parallel()
	seeds := uint64(50)
	if *wide {
		seeds = 400
	}
	eachSeedOf(t, "a-repair-dies-with-its-gateway", seeds, func(s *scenario.Scenario) {
		if result := run(s); result.Promises[audit.BaseLast].Violations+result.Promises[audit.Resume3s].Violations > 0 {
			t.Errorf("seed %d: %s", s.Seed, result.Failure())
		}
	})
}

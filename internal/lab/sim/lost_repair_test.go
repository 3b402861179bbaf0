package sim_test

import (
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
)

// About one seed in 70 leaves a tile standing for a second.
func TestNoRelayIsBlamedForARepairThatDiedWithAGateway(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/a-repair-dies-with-its-gateway.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for s.Seed = 1; s.Seed <= 50 || *wide && s.Seed <= 400; s.Seed++ {
		if result := run(s); result.Promises[audit.BaseLast].Violations+result.Promises[audit.Resume3s].Violations > 0 {
			t.Errorf("seed %d: %s", s.Seed, result.Failure())
		}
	}
}

package sim_test

import (
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

// About one seed in 40 shows it, which is too few for a row of TestOpenBugs.
func TestATileGoesOnWhenItsRepairDiesWithAGateway(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-repair-dies-with-its-gateway", "and had low until", func(t *testing.T) {
		s, err := scenario.Load("testdata/open/a-repair-dies-with-its-gateway.yaml")
		if err != nil {
			t.Fatal(err)
		}
		for s.Seed = 1; s.Seed <= 400; s.Seed++ {
			if result := run(s); result.Promises[audit.BaseLast].Violations > 0 {
				t.Fatalf("seed %d: %s", s.Seed, result.Failure())
			}
		}
	})
}

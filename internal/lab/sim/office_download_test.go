package sim_test

import (
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

func runOfficeBesideADownload(t *testing.T, seed uint64) *sim.Result {
	t.Helper()
	s, err := scenario.Load("testdata/open/shared-line-beside-a-download.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.Seed = seed
	return run(s)
}

func TestATileThatKeepsSkippingOnAFullLineGetsANotice(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{6, 8} {
		if tally := runOfficeBesideADownload(t, seed).Promises[audit.ExplicitRefusal]; tally.Violations > 0 {
			t.Errorf("seed %d: %s", seed, tally.Examples[0])
		}
	}
}

func TestAnOfficesStagesPlayBesideADownload(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-an-offices-stages-stand-beside-a-download", "the stage share is", func(t *testing.T) {
		for seed := uint64(1); seed <= 12; seed++ {
			if share := *runOfficeBesideADownload(t, seed).Clients.OfficeStageShareMin; share < 0.8 {
				t.Fatalf("seed %d: the stage share is %.2f", seed, share)
			}
		}
	})
}

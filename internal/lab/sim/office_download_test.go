package sim_test

import (
	"fmt"
	"regexp"
	"slices"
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

var neverTold = regexp.MustCompile(`it showed [^,]* with no notice$`)

func TestATileThatIsLateOnAFullLineGetsANotice(t *testing.T) {
	t.Parallel()
	seeds := uint64(8)
	if *wide {
		seeds *= 4
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			promises := runOfficeBesideADownload(t, seed).Promises
			if late := promises[audit.Resume3s].Examples; promises[audit.ExplicitRefusal].Violations > 0 || slices.ContainsFunc(late, neverTold.MatchString) {
				t.Error(promises[audit.ExplicitRefusal].Examples, late)
			}
		})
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

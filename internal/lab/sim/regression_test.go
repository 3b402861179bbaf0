package sim_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// TestRegressions runs the scenarios that once failed. Each is in a folder named after what it broke:
// a promise, or second_arrivals.
func TestRegressions(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/regressions/*/*.yaml") // the pattern is valid
	if len(paths) == 0 {
		t.Fatal("there are none")
	}
	bugs := openBugs(t)
	for _, path := range paths {
		broke := filepath.Base(filepath.Dir(path))
		if slices.Contains(brokenBy(bugs, strings.TrimPrefix(path, "testdata/")), broke) {
			continue
		}
		t.Run(broke+"/"+strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			for first, checked := s.Seed, int64(0); checked == 0; s.Seed++ { // a run may give the promise nothing to judge
				var violations int64
				result := run(s)
				if checked, violations = tallyOf(result, broke); violations > 0 || checked == 0 && s.Seed == first+60 {
					t.Fatalf("%s, seed %d: %d in %d checks\n%s", broke, s.Seed, violations, checked, result.Failure())
				}
			}
		})
	}
}

func tallyOf(result *sim.Result, name string) (checked, violations int64) {
	if name == "second_arrivals" {
		return result.Promises["no_loops"].Checked, result.Links.SecondArrivals
	}
	return result.Promises[name].Checked, result.Promises[name].Violations
}

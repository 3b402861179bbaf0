package sim_test

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

// openBug is a run that must fail with symptom in its output, by the bug that a page of the journal describes.
// A run is MODE/SEED, or a scenario file under testdata. The other tests leave it out.
type openBug struct{ run, page, symptom string }

// otherSeeds are tried on a file after its own, since any change reshuffles which of them show a bug.
const otherSeeds = 12

var openBugs = []openBug{
	{"open/crash-under-a-mild-quota-7101005.yaml", "bug-quota-below-the-fixed-work", "in all)"},
	{"open/notice-waits-under-a-deep-quota-7100327.yaml", "bug-quota-below-the-fixed-work", "in all)"},
}

func isOpen(run string) bool {
	return slices.ContainsFunc(openBugs, func(bug openBug) bool { return bug.run == run })
}

func TestOpenBugs(t *testing.T) {
	for _, bug := range openBugs {
		t.Run(bug.run, func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat("../../../journal/" + bug.page + ".md"); err != nil {
				t.Fatal(err)
			}
			known.Bug(t, bug.page, bug.symptom, bug.show)
		})
	}
}

func (bug openBug) show(t *testing.T) {
	name, number, _ := strings.Cut(bug.run, "/")
	m, seeded := modes[name]
	if !seeded {
		bug.showFile(t)
		return
	}
	seed, err := strconv.ParseUint(number, 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	if failure := m.failure(m.run(t, seed)); failure != "" {
		t.Error(failure)
	}
}

func (bug openBug) showFile(t *testing.T) {
	s, err := scenario.Load("testdata/" + bug.run)
	if err != nil {
		t.Fatal(err)
	}
	for next := uint64(1); next <= otherSeeds+1; next++ {
		if failure := run(s).Failure(); failure != "" {
			t.Errorf("seed %d:\n%s", s.Seed, failure)
			if strings.Contains(failure, bug.symptom) {
				return
			}
		}
		s.Seed = next
	}
}

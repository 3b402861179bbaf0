package sim_test

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"trunkline/internal/lab/known"
)

// openBug is a run that must fail with symptom in its output, by the bug that a page of the journal describes.
// A run is MODE/SEED, or a scenario file under testdata. The other tests leave it out.
type openBug struct{ run, page, symptom string }

var openBugs = []openBug{
	{"regressions/explicit_refusal/join-unanswered-under-a-quota-7100004.yaml", "bug-quota-below-the-fixed-work", "no answer to a join"},
	{"regressions/explicit_refusal/join-unanswered-under-a-quota-7102588.yaml", "bug-quota-below-the-fixed-work", "no answer to a join"},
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
		runFile(t, "testdata/"+bug.run)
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

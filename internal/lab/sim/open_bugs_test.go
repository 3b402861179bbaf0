package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// openBug is a run that is expected to fail, by the bug that a page of the journal describes.
// It is a row of testdata/open/PAGE.txt: RUN PROMISE[,PROMISE] [WORDS].
type openBug struct {
	page     string
	run      string   // MODE/SEED, or a scenario file under testdata
	promises []string // it must break one of these
	words    string   // with these in the description
}

// otherSeeds are tried on a file after its own, since any change reshuffles which of them show a bug.
const otherSeeds = 40

func openBugs(t *testing.T) (bugs []openBug) {
	t.Helper()
	paths, _ := filepath.Glob("testdata/open/*.txt") // the pattern is valid
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			row, _, _ := strings.Cut(line, "#")
			switch fields := strings.Fields(row); len(fields) {
			case 0:
			case 1:
				t.Fatalf("%s: %s names no promise", path, fields[0])
			default:
				page := strings.TrimSuffix(filepath.Base(path), ".txt")
				bugs = append(bugs, openBug{page, fields[0], strings.Split(fields[1], ","), strings.Join(fields[2:], " ")})
			}
		}
	}
	return bugs
}

// brokenBy returns the promises that open bugs break in a run.
func brokenBy(bugs []openBug, run string) (promises []string) {
	for _, bug := range bugs {
		if bug.run == run {
			promises = append(promises, bug.promises...)
		}
	}
	return promises
}

// TestOpenBugs fails once a bug no longer shows, so that its row cannot outlive it.
func TestOpenBugs(t *testing.T) {
	t.Parallel()
	bugs := openBugs(t)
	for _, bug := range bugs {
		t.Run(bug.page+"/"+bug.run, func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat("../../../journal/" + bug.page + ".md"); err != nil {
				t.Fatal(err)
			}
			name, number, _ := strings.Cut(bug.run, "/")
			var shown bool
			if m, seeded := modes[name]; seeded {
				seed, err := strconv.ParseUint(number, 10, 64)
				if err != nil {
					t.Fatal(err)
				}
				result := m.run(t, seed)
				shown = result != nil && bug.showsIn(t, result)
			} else {
				shown = bug.showsInFile(t, brokenBy(bugs, bug.run))
			}
			if !shown {
				t.Errorf("stale row: %s no longer shows; remove it from testdata/open/%s.txt", bug.run, bug.page)
			}
		})
	}
}

func (bug openBug) showsIn(t *testing.T, result *sim.Result) bool {
	for _, promise := range bug.promises {
		tally := result.Promises[promise]
		if tally == nil {
			t.Fatalf("there is no promise %q", promise)
		}
		if i := slices.IndexFunc(tally.Examples, func(example string) bool { return strings.Contains(example, bug.words) }); i >= 0 {
			t.Logf("failed as expected: %s: %s", promise, tally.Examples[i])
			return true
		}
	}
	return false
}

// showsInFile also fails the test for a wrong answer that is not among the expected promises.
func (bug openBug) showsInFile(t *testing.T, expected []string) bool {
	s, err := scenario.Load("testdata/" + bug.run)
	if err != nil {
		t.Fatal(err)
	}
	timeless := mode{only: []string{sim.KeepsRunning, sim.EntersOnce, audit.NoLoops, audit.OrderedOnce, audit.AcksSurvive, audit.KeyframeRate}}
	for next := uint64(1); next <= otherSeeds+1; next++ {
		result := run(s)
		if wrong := timeless.broken(result, expected); len(wrong) > 0 {
			t.Errorf("seed %d also breaks %v:\n%s", s.Seed, wrong, result.Failure())
		}
		if bug.showsIn(t, result) {
			return true
		}
		s.Seed = next
	}
	return false
}

// rows describes a failure in the form of the rows that would list it as open.
func rows(run string, result *sim.Result, broken []string) string {
	var text strings.Builder
	for _, promise := range broken {
		tally := result.Promises[promise]
		for _, example := range tally.Examples[:min(3, len(tally.Examples))] {
			fmt.Fprintf(&text, "new row: %s %s # (%d in all) %s\n", run, promise, tally.Violations, example)
		}
	}
	return text.String()
}

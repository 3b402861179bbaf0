package sim_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

// failures counts the seeds, from 1 on, on which a file under testdata breaks a promise.
func failures(t *testing.T, name string, seeds uint64) int {
	t.Helper()
	var failed atomic.Int32
	eachSeedOf(t, name, seeds, func(s *scenario.Scenario) {
		if failure := runSeed(s).Failure(); failure != "" {
			t.Logf("seed %d: %s", s.Seed, failure)
			failed.Add(1)
		}
	})
	return int(failed.Load())
}

// Each seed has 8 or 24 lines with a download. Taking its zigzag for jitter failed a fifth of the first file's seeds, and most of the second's.
func TestADownloadIsRecognisedBeforeBasePacketsOverflow(t *testing.T) {
	t.Parallel()
	for name, most := range map[string]int{"regressions/base_last/download-fills-a-shallow-queue": 0, "open/download-at-a-join": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if failed := failures(t, name, 24); failed > most {
				t.Errorf("%d of 24 seeds break a promise", failed)
			}
		})
	}
}

// alwaysHolds stops at the first seed that breaks a promise, from the file's own on. It has enough of them to show a bug that one in a hundred has.
// It passes over a symptom that another marked test has.
func alwaysHolds(name string, but ...string) func(*testing.T) {
	return func(t *testing.T) {
		s, err := scenario.Load("testdata/" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		for next := uint64(1); next <= 1001; next++ {
			failure := slices.DeleteFunc(slices.Collect(strings.Lines(runSeed(s).Failure())), func(line string) bool {
				return slices.ContainsFunc(but, func(symptom string) bool { return strings.Contains(line, symptom) })
			})
			if len(failure) > 0 {
				t.Fatalf("seed %d: %s", s.Seed, strings.Join(failure, ""))
			}
			s.Seed = next
		}
	}
}

func TestADownloadAtAJoinNeverBreaksAPromise(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-higher-layers-beside-a-download", "base packets overflowed", alwaysHolds("open/download-at-a-join"))
}

func TestShallowQueuesOnThinLinesBreakNoPromise(t *testing.T) {
	t.Parallel()
	if failed := failures(t, "shallow-queues-on-thin-lines", 12); failed > 0 {
		t.Errorf("%d of 12 seeds do", failed)
	}
}

package sim_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// mode is one way to make a run of a seed.
type mode struct {
	// Its seeds are from 1 to usual, or to wide with -wide, on any machine.
	usual, wide uint64
	replay      string                               // the flags that select it
	run         func(*testing.T, uint64) *sim.Result // nil for a seed that it has no use for
	// only lists the promises that it holds the product to, for wrong answers alone. Nil means all, in full.
	only []string
}

var modes = map[string]mode{
	"plain": {64, 256, "-run 'TestSeeds$'", func(t *testing.T, seed uint64) *sim.Result {
		return runSeed(invented(t, seed, invent.Size{Relays: *relays, Thin: *thin}))
	}, nil},
	"sound": {16, 64, "-run 'TestSeeds$' -sound", func(t *testing.T, seed uint64) *sim.Result {
		return runSeed(withSound(invented(t, seed, invent.Size{})))
	}, nil},
	"thin": {32, 128, "-run 'TestSeeds$' -thin", func(t *testing.T, seed uint64) *sim.Result {
		return runSeed(invented(t, seed, invent.Size{Thin: true}))
	}, nil},
	"harsh": {16, 64, "-run 'TestSeeds$' -harsh", func(t *testing.T, seed uint64) *sim.Result {
		return runSeed(invented(t, seed, invent.Size{Harsh: true}))
	}, nil},
	"splits": {32, 128, "-run TestSplits", func(t *testing.T, seed uint64) *sim.Result {
		if s := split(t, seed); s != nil {
			return runSeed(s)
		}
		return nil
	}, nil},
	"standstill": {8, 16, "-run TestAStandstill", standstill, nil},
	"stops":      {8, 16, "-run TestShortStops", shortStops, nil},
	"lag": {16, 64, "-run TestLag", func(t *testing.T, seed uint64) *sim.Result {
		return runSeed(lagging(t, seed))
	}, []string{audit.OrderedOnce, audit.AcksSurvive, audit.KeyframeRate}},
	"webhooks":  {32, 128, "-run TestWebhooks", withWebhooks, []string{sim.Reported, sim.KeepsRunning, sim.NothingLeft}},
	"moderated": {24, 96, "-run TestRulings", moderated, []string{sim.RulingsHold, sim.KeepsRunning, sim.NothingLeft, sim.EntersOnce, audit.OrderedOnce}},
	"overflows": {8, 32, "-run TestFullSockets", overflowing, []string{audit.OrderedOnce}},
	"starved": {8, 32, "-run TestTooLittleCPU", starved,
		[]string{sim.KeepsRunning, sim.EntersOnce, audit.OneCopy, audit.NoLoops, audit.OrderedOnce, audit.AcksSurvive, audit.KeyframeRate}},
	"stalls": {16, 64, "-run TestStallsCost", stalled,
		[]string{sim.KeepsRunning, sim.EntersOnce, audit.NoLoops, audit.OrderedOnce, audit.AcksSurvive, audit.KeyframeRate}},
}

// flags are those that replay a seed of this run.
func (m mode) flags() string {
	flags := m.replay
	for _, name := range []string{"sound", "thin", "harsh"} {
		if flag.Lookup(name).Value.String() == "true" {
			flags += " -" + name
		}
	}
	return flags
}

// broken returns the mode's promises that a run broke, but for those that it was expected to.
func (m mode) broken(result *sim.Result, expected []string) []string {
	return slices.DeleteFunc(slices.Clone(sim.PromiseNames), func(promise string) bool {
		if slices.Contains(expected, promise) {
			return true
		}
		if m.only == nil {
			return result.Promises[promise].Violations == 0
		}
		return !slices.Contains(m.only, promise) || result.WrongAnswers(promise) == 0
	})
}

func wrongAnswers(result *sim.Result, promises ...string) string {
	var text strings.Builder
	for _, promise := range promises {
		if wrong := result.WrongAnswers(promise); wrong > 0 {
			fmt.Fprintf(&text, "%s (%d in all): %v\n", promise, wrong, result.Promises[promise].Examples)
		}
	}
	return text.String()
}

// sweep runs the -seeds in a mode, or else the mode's own, which may break only what the rows of open bugs list.
// It calls note with each result, from several goroutines.
func sweep(t *testing.T, name string, note func(uint64, *sim.Result)) {
	m := modes[name]
	first, last := uint64(1), m.usual
	bugs := openBugs(t)
	switch {
	case *seeds != "":
		first, last = seedRange(t)
		bugs = nil
	case *wide:
		last = m.wide
	}
	eachSeed(first, last, func(seed uint64) {
		result := m.run(t, seed)
		if result == nil {
			return
		}
		note(seed, result)
		run := fmt.Sprint(name, "/", seed)
		if broken := m.broken(result, brokenBy(bugs, run)); len(broken) > 0 {
			t.Errorf("seed %d fails; replay it with %s -seeds %d -relays %d -story\n%s", seed, m.flags(), seed, *relays, rows(run, result, broken))
		}
	})
}

// cores bounds the runs of all sweeps together, and so their memory.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// eachSeed calls run from several goroutines, and waits for them.
func eachSeed(first, last uint64, run func(seed uint64)) {
	var workers sync.WaitGroup
	for seed := first; seed <= last; seed++ {
		cores <- struct{}{}
		workers.Go(func() {
			defer func() { <-cores }()
			run(seed)
		})
	}
	workers.Wait()
}

// eachSeedOf calls run as eachSeed does, with a file under testdata on the seeds from 1 on.
func eachSeedOf(t *testing.T, name string, seeds uint64, run func(*scenario.Scenario)) {
	t.Helper()
	eachSeed(1, seeds, func(seed uint64) {
		s, err := scenario.Load("testdata/" + name + ".yaml")
		if err != nil {
			t.Error(err)
			return
		}
		s.Seed = seed
		run(s)
	})
}

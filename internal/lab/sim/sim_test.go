package sim_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

var (
	seeds  = flag.String("seeds", "", "the seeds to run, as N or FIRST-LAST, in place of each mode's own")
	wide   = flag.Bool("wide", needs.Wide(), "run each mode's wider range of seeds; CI sets TRUNKLINE_WIDE for that")
	relays = flag.Int("relays", 0, "how many relays each seed has; the default draws a small cluster")
	file   = flag.String("scenario", "", "a scenario file for TestScenario")
	sound  = flag.Bool("sound", false, "give every invented meeting sound")
	thin   = flag.Bool("thin", false, "draw scenarios about congestion, not faults")
	harsh  = flag.Bool("harsh", false, "add stutters, throttles and policers")
	packed = flag.Bool("packed", false, "run scenario files as even seeds are run, with relays that act as if they had many clients")
	story  = flag.Bool("story", false, "print each scenario, and the faults, logs and signalling of its run")
)

func invented(t testing.TB, seed uint64, size invent.Size) *scenario.Scenario {
	t.Helper()
	size.Harsh = size.Harsh || *harsh
	text := invent.Scenario(seed, size)
	if *story {
		fmt.Print(text)
	}
	s, err := scenario.Parse("invented", []byte(text))
	if err != nil {
		t.Fatalf("seed %d: %v\n%s", seed, err, text)
	}
	if *sound {
		return withSound(s)
	}
	return s
}

func withSound(s *scenario.Scenario) *scenario.Scenario {
	for i := range s.Meetings {
		s.Meetings[i].Audio = scenario.Audio{Rate: 32 * units.Kbps, Voices: 3, Murmur: 0.1}
	}
	return s
}

func run(s *scenario.Scenario) *sim.Result { return runWith(s, sim.Options{Packed: *packed}) }

// runSeed packs the relays of even seeds, since an invented crowd is too small to do that.
func runSeed(s *scenario.Scenario) *sim.Result { return runWith(s, sim.Options{Packed: s.Seed%2 == 0}) }

func runWith(s *scenario.Scenario, options sim.Options) *sim.Result {
	if *story {
		options.Log = os.Stdout
	}
	return sim.Run(s, options)
}

func seedRange(t *testing.T) (first, last uint64) {
	switch count, _ := fmt.Sscanf(*seeds, "%d-%d", &first, &last); {
	case count == 1:
		last = first
	case count == 0 || last < first:
		t.Fatalf("-seeds %q: use N or FIRST-LAST", *seeds)
	}
	return first, last
}

// totals add up the runs of many seeds.
type totals struct {
	sync.Mutex
	runs, failed, withCopies int
	copies, steps            int64
	promises                 map[string]audit.Tally
}

func (all *totals) add(t *testing.T, seed uint64, result *sim.Result) {
	all.Lock()
	defer all.Unlock()
	all.runs, all.steps = all.runs+1, all.steps+result.Steps
	for name, tally := range result.Promises {
		all.promises[name] = audit.Tally{Checked: all.promises[name].Checked + tally.Checked, Violations: all.promises[name].Violations + min(1, tally.Violations)}
	}
	if copies := result.Links.CopiesInFaults; copies > 0 {
		all.withCopies, all.copies = all.withCopies+1, all.copies+copies
		t.Logf("seed %d: %d copies on trunks while trees were rebuilt", seed, copies)
	}
	if again := result.Links.SecondArrivals; again > 0 {
		t.Logf("seed %d: %d packets reached a relay that had sent them on", seed, again)
	}
	if result.Failure() != "" {
		all.failed++
	}
}

// TestSeeds runs the modes that it has flags for. With -seeds it runs those seeds once, as the flags say.
func TestSeeds(t *testing.T) {
	t.Parallel()
	if *seeds != "" {
		sweepWithTotals(t, "plain")
		return
	}
	for _, name := range []string{"plain", "sound", "thin", "harsh"} {
		t.Run(name, func(t *testing.T) { sweepWithTotals(t, name) })
	}
}

func sweepWithTotals(t *testing.T, name string) {
	all := totals{promises: map[string]audit.Tally{}}
	sweep(t, name, func(seed uint64, result *sim.Result) { all.add(t, seed, result) })
	t.Logf("%d seeds, %d steps, %d failed; %d copies on trunks while trees were rebuilt, in %d seeds", all.runs, all.steps, all.failed, all.copies, all.withCopies)
	for _, promise := range sim.PromiseNames {
		tally := all.promises[promise]
		t.Logf("%-16s checked %11d times, broken in %d seeds", promise, tally.Checked, tally.Violations)
		ofAnotherMode := promise == sim.Reported || promise == sim.RulingsHold || promise == audit.MessagesSurvive // whose tests demand the same
		if tally.Checked == 0 && *seeds == "" && name == "plain" && promise != sim.KeepsRunning && promise != audit.RecordingWhole && !ofAnotherMode {
			t.Errorf("no seed exercised %s", promise)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	seen := map[uint64]bool{}
	for seed := range uint64(4) {
		first, again := run(invented(t, seed, invent.Size{})), run(invented(t, seed, invent.Size{}))
		if first.Trace != again.Trace || first.Steps != again.Steps || first.Failure() != again.Failure() {
			t.Errorf("seed %d: trace %x of %d steps, then %x of %d", seed, first.Trace, first.Steps, again.Trace, again.Steps)
		}
		if seen[first.Trace] {
			t.Errorf("seed %d has the trace of another", seed)
		}
		seen[first.Trace] = true
	}
}

func TestScenario(t *testing.T) {
	t.Parallel()
	if *file == "" {
		t.Skip("no -scenario is given")
	}
	runFile(t, *file)
}

func runFile(t *testing.T, path string) {
	t.Helper()
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	result := runWith(s, sim.Options{
		Packed: *packed || strings.HasPrefix(filepath.Base(path), "packed-"), Webhooks: strings.HasPrefix(filepath.Base(path), "webhooks-"),
		Moderated: strings.HasPrefix(filepath.Base(path), "rulings-"),
	})
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	for _, event := range result.Clients.Events {
		figures, _ := json.Marshal(event)
		t.Logf("%s", figures)
	}
	if gaps := result.Clients.DrainGapSurviving; gaps.Count > 0 {
		stayed, _ := json.Marshal(gaps)
		moved, _ := json.Marshal(result.Clients.DrainGapDisplaced)
		t.Logf("gaps at a drain, ms: on surviving relays %s, when displaced %s", stayed, moved)
	}
	if copies := result.Links.CopiesInFaults; copies > 0 {
		t.Errorf("copies (%d in all) entered trunks while trees were rebuilt", copies)
	}
}

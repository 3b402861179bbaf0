package seeded

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/lab/apart"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/oracle"
	"trunkline/internal/relay/relaytest"
)

var (
	seeds    = flag.String("seeds", "", "a seed, or a range such as 1000-1999")
	planFile = flag.String("plan", "", "a saved plan, for TestPlan")
	shrinks  = flag.String("shrink", "", "have TestPlan leave out each step without which a finding with these words still shows")
	tries    = flag.Int("tries", 3, "how often TestPlan runs a plan that shows nothing")
	saveTo   = flag.String("save", filepath.Join(os.TempDir(), "trunkline-seeded"), "the folder for each failing run's plan, history and log")
)

// alone marks a seed's own process. A panic there ends no other seed, and one thread does a bubble's work for less.
const alone = "TRUNKLINE_SEED"

func TestSeeds(t *testing.T) {
	first, last := uint64(1), uint64(24)
	if needs.Wide() {
		last = 500
	}
	if *seeds != "" {
		from, to, _ := strings.Cut(*seeds+"-"+*seeds, "-")
		if _, err := fmt.Sscanf(from+" "+to, "%d %d", &first, &last); err != nil || last < first {
			t.Fatalf("-seeds %s is neither a seed nor a range", *seeds)
		}
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if apart.Inside(t, alone) {
				relaytest.Virtual(t, func(t *testing.T) { report(t, draw(seed), enact(t, draw(seed))) })
				return
			}
			t.Parallel()
			out, failed := apart.Run(t, alone, "GOMAXPROCS=1", "GOGC=400")
			t.Log(out)
			if failed {
				t.Fail()
			}
		})
	}
}

func report(t *testing.T, p plan, o outcome) {
	t.Logf("facts judged, by rule: %v", o.Judged[1:])
	if len(o.Findings) == 0 {
		return
	}
	folder := filepath.Join(*saveTo, fmt.Sprint(p.Seed))
	err := os.MkdirAll(folder, 0o750)
	for name, data := range map[string][]byte{
		"plan.json": must(json.MarshalIndent(p, "", " ")), "history.json": must(json.MarshalIndent(o.history, "", " ")), "relays.log": o.log,
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, name), data, 0o600))
	}
	for _, finding := range o.Findings {
		t.Errorf("seed %d breaks %v", p.Seed, finding)
	}
	t.Logf("%v\nIt is saved in %s", p, folder)
	must(0, err)
}

func load(file string) (p plan) {
	must(0, json.Unmarshal(must(os.ReadFile(file)), &p))
	return p
}

// TestPlan runs a saved plan again. Goroutines keep a run from replaying exactly, so it may need several tries.
func TestPlan(t *testing.T) {
	if *planFile == "" {
		t.Skip("it needs -plan")
	}
	p := load(*planFile)
	var last outcome
	shows := func(p plan) bool {
		for range *tries {
			var o outcome
			relaytest.Virtual(t, func(t *testing.T) { o = enact(t, p) })
			if slices.ContainsFunc(o.Findings, func(f oracle.Finding) bool { return strings.Contains(f.Kind, *shrinks) }) {
				last = o
				return true
			}
		}
		return false
	}
	if !shows(p) {
		return
	}
	if *shrinks != "" {
		p = shrink(p, shows)
		*saveTo = filepath.Join(*saveTo, "shrunk")
	}
	report(t, p, last)
}

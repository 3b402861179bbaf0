package sim_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/sim"
)

// edit replaces text in one file of the product, whose path is from internal.
type edit struct{ file, old, new string }

// loopGuards takes out what keeps a packet from going back while routes are wrong.
var loopGuards = []edit{
	{"backbone/cascade/forward.go", " || c.from.has(to)", ""},
	{"backbone/cascade/forward.go", "trail.Regions |= 1 << n.Mesh.Self().Region", ""},
	{"backbone/cascade/source.go", "return peer == s.parent || peer == s.former", "return false"},
}

// mutants are the product with one protection taken out. Each must break a promise in a scenario
// that the product itself passes.
var mutants = []struct {
	name, scenario, breaks string
	edits                  []edit
}{
	{"a link remembers what it has sent", "gateway-crash", audit.OneCopy, []edit{
		{"backbone/cascade/forward.go", "c.sent.add(to)", ""},
	}},
	{"a new link starts at the live edge", "both-gateways", "copies", []edit{
		{"backbone/mesh/peer.go", "peer.FreshFrom = peer.trunk.lastUsed", ""},
		{"backbone/mesh/split.go", "t.chosen.FreshFrom = until", ""},
	}},
	{"a tree waits before it moves, and has guards", "ring", audit.NoLoops, []edit{
		loopGuards[0], loopGuards[1], loopGuards[2],
		{"backbone/cascade/move.go", "m.due == 0 && s.underWay(now)", "false"},
		{"backbone/mesh/cost.go", "now.Add(returnSpan)", "now"},
	}},
	{"a link has a lease", "gateway-crash", audit.Resume3s, []edit{
		{"backbone/link/link.go", "now, now, now.Add(Lease)", "now, now, now.Add(time.Hour)"},
	}},
	{"all sides favour one part of a split region", "split", sim.OneLink, []edit{
		{"backbone/mesh/gateway.go", " && q.claimant().beats(p.claimant(), t.byName)", " && false"},
		{"backbone/mesh/gateway.go", "preferred; outranked {", "preferred; false {"},
		{"backbone/mesh/gateway.go", "yields: outranked", "yields: false"},
	}},
	{"a write needs a majority", "last-ack", audit.AcksSurvive, []edit{
		{"store/quorum/cell.go", "return int(c.size)/2 + 1", "return 1"},
	}},
	{"a sender's home gates keyframes", "gateway-crash", audit.KeyframeRate, []edit{
		{"edge/gate.go", "g.tries == 0 || now < g.opensAt", "g.tries == 0"},
	}},
	{"an entry expires", "last-ack", sim.NothingLeft, []edit{
		{"backbone/cascade/directory.go", "now >= e.expires", "false"},
	}},
}

func TestTheScenariosOfMutantsPass(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.yaml") // the pattern is valid
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			runFile(t, path)
		})
	}
}

func TestMutantsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the product once for each mutant")
	}
	// Scenarios seldom get past the waits before a tree moves, so package cascade's tests hold the guards.
	for name, edits := range map[string][]edit{
		"at all": loopGuards, "to its sender": loopGuards[:1], "to a region": loopGuards[1:2], "up the tree": loopGuards[2:],
	} {
		t.Run("a packet never goes back "+name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay(t, edits),
				"-run", "^TestAPacketNeverGoesBack", "../../backbone/cascade").CombinedOutput()
			if err == nil || !strings.Contains(string(output), "a packet went back") {
				t.Errorf("without it, no packet goes back:\n%s", output)
			}
		})
	}
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay(t, mutant.edits),
				"-run", "^TestScenario$", ".", "-scenario", filepath.Join("testdata", mutant.scenario+".yaml")).CombinedOutput()
			if err == nil || !strings.Contains(string(output), mutant.breaks+" (") {
				t.Errorf("without it, %s does not break %s:\n%s", mutant.scenario, mutant.breaks, output)
			}
		})
	}
}

// overlay writes edited copies of files, and returns the path of what go's -overlay flag needs to build with them.
func overlay(t *testing.T, edits []edit) string {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, copies := t.TempDir(), map[string]string{}
	for _, e := range edits {
		original, err := filepath.Abs(filepath.Join("../..", e.file))
		check(err)
		from, edited := copies[original]
		if !edited {
			from, copies[original] = original, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		}
		text, err := os.ReadFile(from)
		check(err)
		if count := strings.Count(string(text), e.old); count != 1 {
			t.Fatalf("%s has %q %d times: bring this mutant up to date", e.file, e.old, count)
		}
		check(os.WriteFile(copies[original], []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o600))
	}
	text, err := json.Marshal(struct{ Replace map[string]string }{copies})
	check(err)
	path := filepath.Join(dir, "overlay.json")
	check(os.WriteFile(path, text, 0o600))
	return path
}

package sim_test

import (
	"fmt"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/sim"
)

// TestStallsCostTimeButNoRightAnswer stops every relay now and then, for any time and at any step, on top of
// a seed's faults. It takes -seeds.
func TestStallsCostTimeButNoRightAnswer(t *testing.T) {
	t.Parallel()
	var hops atomic.Int64
	sweep(t, "stalls", func(_ uint64, result *sim.Result) { hops.Add(result.Promises[sim.EntersOnce].Checked) })
	wantHops(t, hops.Load())
}

// TestStallsMakeNoCopy is the part of that which no constant of the backbone can change.
func TestStallsMakeNoCopy(t *testing.T) {
	t.Parallel()
	if *seeds == "" {
		t.Skip("TestNoTimeoutIsTooShortForOneCopy runs it")
	}
	first, last := seedRange(t)
	var hops atomic.Int64
	t.Cleanup(func() { wantHops(t, hops.Load()) })
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := stalled(t, seed)
			if running := result.Promises[sim.KeepsRunning]; running.Violations == 1 && strings.HasSuffix(running.Examples[0], "did not come up") {
				running.Violations = 0 // no link outlives such timeouts on some seeds' trunks
			}
			if wrong := wrongAnswers(result, sim.KeepsRunning, sim.EntersOnce, audit.NoLoops); wrong != "" {
				t.Error(wrong)
			}
			hops.Add(result.Promises[sim.EntersOnce].Checked)
		})
	}
}

func stalled(t *testing.T, seed uint64) *sim.Result {
	every := []time.Duration{300 * time.Millisecond, 2 * time.Second, 8 * time.Second}[seed%3]
	return runWith(invented(t, seed, invent.Size{}), sim.Options{StallEvery: every, Packed: seed%2 == 0})
}

func wantHops(t *testing.T, hops int64) {
	if t.Logf("%d hops", hops); hops == 0 {
		t.Error("no media crossed a link")
	}
}

// hasty makes the backbone give up on a link within a trunk's delay, wait for nothing, and forget nearly at once.
var hasty = []edit{
	{"backbone/link/link.go", "Lease = 400 * time.Millisecond", "Lease = 25 * time.Millisecond"},
	{"backbone/link/control.go", "trunkHeartbeat = 50 * time.Millisecond", "trunkHeartbeat = 5 * time.Millisecond"},
	{"backbone/link/control.go", "LocalHeartbeat = 100 * time.Millisecond", "LocalHeartbeat = 5 * time.Millisecond"},
	{"backbone/link/repair.go", "decoderSpan = repairSpan * 5 / 4", "decoderSpan = repairSpan / 100"},
	{"backbone/mesh/mesh.go", "warmUp = 300 * time.Millisecond", "warmUp = time.Millisecond"},
	{"backbone/mesh/routes.go", "pathDelay = 20 * time.Millisecond", "pathDelay = time.Microsecond"},
	{"backbone/mesh/cost.go", "flapSpan = 10 * time.Second", "flapSpan = time.Millisecond"},
	{"backbone/mesh/cost.go", "returnSpan = 2400 * time.Millisecond", "returnSpan = time.Millisecond"},
	{"backbone/mesh/handover.go", "3*p.Link.RTT() + 200*time.Millisecond", "time.Millisecond"},
	{"backbone/mesh/split.go", "outrankedSpan = 700 * time.Millisecond", "outrankedSpan = time.Millisecond"},
	{"backbone/mesh/split.go", "250 * time.Millisecond, 4", "time.Millisecond, 0"},
	{"backbone/cascade/turn.go", "formerLinger = time.Second", "formerLinger = time.Millisecond"},
	{"backbone/cascade/keyframe.go", "askAgain = 200 * time.Millisecond", "askAgain = time.Millisecond"},
	{"backbone/cascade/stream.go", "now.Sub(at) <= feed.CacheSpan", "now.Sub(at) <= feed.CacheSpan/10"},
	{"backbone/cascade/interest.go", "orphanSpan = 5 * time.Second", "orphanSpan = time.Millisecond"},
	{"backbone/cascade/directory.go", "20 * time.Second", "2 * time.Second"},
	{"backbone/cascade/directory.go", "6 * time.Second", "time.Second"},
}

// TestNoTimeoutIsTooShortForOneCopy takes -seeds.
func TestNoTimeoutIsTooShortForOneCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the product again")
	}
	t.Parallel()
	some := *seeds
	if some == "" {
		some = "1-6"
	}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout", "0", "-overlay", overlay(t, hasty),
		"-run", "^TestStallsMakeNoCopy$", ".", "-seeds", some).CombinedOutput()
	if err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestASourceWhoseJoinWasNeverSavedEndsOnlyOnce(t *testing.T) {
	t.Parallel()
	stalls := modes["stalls"]
	if broken := stalls.broken(stalls.run(t, 570127), nil); len(broken) > 0 {
		t.Errorf("it breaks %v", broken)
	}
}

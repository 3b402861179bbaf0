package sim_test

import (
	"testing"

	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/sim"
)

func moderated(t *testing.T, seed uint64) *sim.Result {
	return runWith(invented(t, seed, invent.Size{Relays: *relays}), sim.Options{Packed: seed%2 == 0, Moderated: true})
}

func TestRulingsHoldWhateverTheFaultsAndClocks(t *testing.T) {
	t.Parallel()
	sweep(t, "moderated", func(seed uint64, result *sim.Result) {
		if result.Promises[sim.RulingsHold].Checked == 0 {
			t.Errorf("seed %d checked nothing", seed)
		}
	})
}

func TestAModeratedRunReplays(t *testing.T) {
	t.Parallel()
	if first, again := moderated(t, 3), moderated(t, 3); first.Trace != again.Trace {
		t.Errorf("the traces are %x and %x", first.Trace, again.Trace)
	}
}

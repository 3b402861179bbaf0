package sim_test

import (
	"slices"
	"testing"

	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// withWebhooks has no use for a seed in which half of the relays lose their disks, since those may hold every copy of the outbox.
func withWebhooks(t *testing.T, seed uint64) *sim.Result {
	s := invented(t, seed, invent.Size{Relays: *relays})
	lost := slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Disk == scenario.KeptDisk })
	if 2*len(lost) >= len(s.Relays()) {
		return nil
	}
	return runWith(s, sim.Options{Packed: seed%2 == 0, Webhooks: true})
}

func TestWebhooksReportWhatHappened(t *testing.T) {
	t.Parallel()
	sweep(t, "webhooks", func(seed uint64, result *sim.Result) {
		if result.Promises[sim.Reported].Checked == 0 {
			t.Errorf("seed %d checked nothing", seed)
		}
	})
}

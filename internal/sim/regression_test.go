package sim_test

import (
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
)

// TestSeedsThatOnceFailed holds each seed to the promise that it broke.
func TestSeedsThatOnceFailed(t *testing.T) {
	for name, c := range map[string]struct {
		promise string
		seeds   []uint64
	}{
		"a cut-off relay lists an ended source":    {audit.AcksSurvive, []uint64{6557, 7421, 12260}},
		"a relay restarts within the second":       {audit.KeyframeRate, []uint64{2939, 16915}},
		"clients leave a relay that has recovered": {audit.Resume3s, []uint64{1998, 2615, 3213}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range c.seeds {
				result := run(invented(t, seed, invent.Size{}))
				if tally := result.Promises[c.promise]; tally.Violations > 0 || tally.Checked == 0 {
					t.Errorf("seed %d: %s was checked %d times\n%s", seed, c.promise, tally.Checked, result.Failure())
				}
			}
		})
	}
}

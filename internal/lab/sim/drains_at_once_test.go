package sim_test

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

func TestAllListedRelaysDrainAtOnceWithNoLongGap(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-gap-at-a-drain", "a gap of", func(t *testing.T) {
		s, err := scenario.Load("testdata/all-listed-relays-drain.yaml")
		if err != nil {
			t.Fatal(err)
		}
		for s.Seed = 65; s.Seed < 65+150; s.Seed++ { // about one in thirty shows it, and the first does
			if longest := run(s).Clients.DrainGapDisplaced.Max; longest == nil {
				t.Fatalf("seed %d: a picture never plays again", s.Seed)
			} else if *longest > 500 {
				t.Fatalf("seed %d: a gap of %.0f ms", s.Seed, *longest)
			}
		}
	})
}

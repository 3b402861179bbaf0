package sim_test

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

func TestADetourFitsATrunkWithAmpleRoom(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-detour-overflows-an-idle-trunk", "packets overflowed", func(t *testing.T) {
		s, err := scenario.Load("testdata/open/a-detour-overflows-an-idle-trunk.yaml")
		if err != nil {
			t.Fatal(err)
		}
		for s.Seed = 1; s.Seed <= 12; s.Seed++ { // about half of them show it
			for _, trunk := range run(s).Links.Ways {
				if trunk.Overflowed > 0 && trunk.From != "hub" && trunk.To != "hub" {
					t.Fatalf("seed %d: %d packets overflowed %s>%s", s.Seed, trunk.Overflowed, trunk.From, trunk.To)
				}
			}
		}
	})
}

package sim_test

import (
	"strconv"
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestADetourFitsATrunkWithAmpleRoom(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 12; seed++ { // with idle trunks unpaced, about half of them overflow
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("testdata/detour-in-one-burst.yaml")
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed
			for _, trunk := range run(s).Links.Ways {
				if trunk.Overflowed > 0 && trunk.From != "hub" && trunk.To != "hub" {
					t.Errorf("%d packets overflowed %s>%s", trunk.Overflowed, trunk.From, trunk.To)
				}
			}
		})
	}
}

package membership

import (
	"fmt"
	"testing"

	"trunkline/internal/base/cluster"
)

func oneRegion(size int) *cluster.Layout {
	region := cluster.Region{Name: "here"}
	for i := range size {
		region.Relays = append(region.Relays, cluster.Relay{ID: cluster.RelayID(i + 1), Name: fmt.Sprint("relay-", i+1)})
	}
	return &cluster.Layout{Regions: []cluster.Region{region}}
}

func TestInTouch(t *testing.T) {
	t.Parallel()
	type ids = []cluster.RelayID
	for name, c := range map[string]struct {
		members      int
		voters, away ids
		want         bool
	}{
		"a relay alone":                    {1, ids{1}, nil, true},
		"one of a pair":                    {2, ids{1, 2}, ids{2}, true},
		"one of a pair, without its voter": {2, ids{2}, ids{2}, false},
		"two of three":                     {3, ids{1, 2, 3}, ids{3}, true},
		"one of three":                     {3, ids{1, 2, 3}, ids{2, 3}, false},
		"few relays with most voters":      {9, ids{1, 2, 3, 4, 5}, ids{4, 5, 6, 7, 8, 9}, true},
		"most relays with few voters":      {9, ids{1, 2, 3, 4, 5}, ids{1, 2, 3}, false},
		"half of the voters":               {6, ids{1, 2, 3, 4}, ids{3, 4}, false},
		"voters that the layout lacks":     {3, ids{1, 7, 8}, nil, false},
		"no voters":                        {3, nil, nil, false},
	} {
		if got := InTouch(oneRegion(c.members), c.voters, c.away); got != c.want {
			t.Errorf("%s: in touch is %v", name, got)
		}
	}
}

// Both of a pair are in touch, since neither can do anything alone.
func TestOneSideOfAPartitionAtMostIsInTouch(t *testing.T) {
	t.Parallel()
	for size := 3; size <= 7; size++ {
		layout := oneRegion(size)
		in := func(set int) (ids []cluster.RelayID) {
			for i := range size {
				if set>>i&1 == 1 {
					ids = append(ids, cluster.RelayID(i+1))
				}
			}
			return ids
		}
		for voters := 1; voters < 1<<size; voters++ {
			for side := 1; side < 1<<size-1; side++ {
				if InTouch(layout, in(voters), in(side)) && InTouch(layout, in(voters), in(^side)) {
					t.Fatalf("with the voters %v, both %v and %v are in touch", in(voters), in(side), in(^side))
				}
			}
		}
	}
}

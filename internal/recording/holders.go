package recording

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"trunkline/internal/base/cluster"
)

// Candidate is a relay that could hold a copy.
type Candidate struct {
	cluster.Relay
	// Since is when it began to hold one, in Unix milliseconds, or zero.
	Since int64
	// Unfit says that its disk fails, or it is stranded or leaving. It is chosen only if all are.
	Unfit bool
}

// Choose names the relays that are to hold a recording. The first is in its region, and another is in the nearest other
// region. If there is none, or the recording is live, the first has a neighbour too, in another zone if there is one:
// a crash in the region can cost the trunks a moment that its audience has seen. Those that hold it already are preferred.
// A tiebreaker is chosen only if there is no other relay.
func Choose(layout *cluster.Layout, info Info, candidates []Candidate) (chosen []cluster.Relay) {
	home := max(0, slices.IndexFunc(layout.Regions, func(r cluster.Region) bool { return r.Name == info.Region }))
	nearest := layout.Nearest(home)
	breaksTies := func(c Candidate) bool { return layout.Regions[c.Region].Tiebreaker }
	// pick takes the least of those whose class is not negative.
	pick := func(class func(Candidate) int) {
		able := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool {
			return class(c) < 0 || len(chosen) > 0 && (c.Unfit || breaksTies(c) || c.ID == chosen[0].ID)
		})
		if len(able) == 0 {
			return
		}
		chosen = append(chosen, slices.MinFunc(able, func(a, b Candidate) int {
			return cmp.Or(class(a)-class(b), cmp.Compare(cmp.Or(a.Since, math.MaxInt64), cmp.Or(b.Since, math.MaxInt64)),
				slices.Index(nearest, a.Region)-slices.Index(nearest, b.Region),
				cmp.Compare(xxh3.HashStringSeed(info.ID, uint64(a.ID)), xxh3.HashStringSeed(info.ID, uint64(b.ID))))
		}).Relay)
	}
	pick(func(c Candidate) int { return 4*one(breaksTies(c)) + 2*one(c.Unfit) + one(c.Region != home) })
	if len(chosen) == 0 {
		return nil
	}
	first := chosen[0]
	pick(func(c Candidate) int { return one(layout.Regions[c.Region].Terminal) - 2*one(c.Region == first.Region) })
	if len(chosen) == 1 || info.State == Live {
		pick(func(c Candidate) int { return one(c.Zone == first.Zone) - 2*one(c.Region != first.Region) })
	}
	return chosen
}

func one(is bool) int {
	if is {
		return 1
	}
	return 0
}

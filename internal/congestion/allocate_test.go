package congestion

import (
	"math/rand/v2"
	"slices"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
)

const (
	low    media.LayerSet = 1
	medium media.LayerSet = 2
	high   media.LayerSet = 4
)

func camera(meeting uint32, rank int, wanted, flowing media.LayerSet) Want {
	return Want{Meeting: meeting, Rank: rank, Rates: layerRates, Wanted: wanted, Flowing: flowing}
}

func granted(wants []Want) (sets []media.LayerSet) {
	for _, want := range wants {
		sets = append(sets, want.Granted)
	}
	return sets
}

func TestAllocate(t *testing.T) {
	type sets = []media.LayerSet
	voice := Want{Rank: 9, Audio: true, Rates: [3]units.Rate{40 * units.Kbps}, Wanted: low}
	twoLayers := Want{Rates: [3]units.Rate{150 * units.Kbps, 500 * units.Kbps}, Wanted: high}
	leaving := camera(0, 0, high, low|high)
	leaving.Leaving = true
	for _, test := range []struct {
		name        string
		mode        Mode
		raise, keep units.Rate // kbps
		wants       []Want
		granted     sets
		next        units.Rate
	}{
		{"a trunk adds the base", Trunk, 9000, 9000, []Want{camera(0, 0, high, 0)}, sets{low | high}, 0},
		{"a last mile takes one layer", LastMile, 9000, 9000, []Want{camera(0, 0, high|low, 0)}, sets{high}, 0},
		{"medium stands in", Trunk, 1000, 1000, []Want{camera(0, 0, high, 0)}, sets{low | medium}, 1650},
		{"a layer that is not sent", LastMile, 9000, 9000, []Want{twoLayers, {Wanted: low}}, sets{medium, 0}, 0},
		{"audio first", LastMile, 160, 160, []Want{camera(0, 0, low, low), voice}, sets{0, low}, 190},
		{"bases before the speaker", LastMile, 700, 700, []Want{camera(0, 0, high, high), camera(0, 1, low, 0), camera(0, 2, low, 0)}, sets{low, low, low}, 800},
		{"the speaker before others", LastMile, 1700, 1700, []Want{camera(0, 1, medium, medium), camera(0, 0, high, 0)}, sets{low, high}, 2000},
		{"what flows stays", LastMile, 1400, 1600, []Want{camera(0, 0, high, high)}, sets{high}, 0},
		{"what does not flow waits", LastMile, 1400, 1600, []Want{camera(0, 0, high, medium)}, sets{medium}, 1500},
		{"meetings share bases", Trunk, 310, 310, []Want{camera(1, 0, low, low), camera(1, 1, low, low), camera(2, 5, low, 0)}, sets{low, 0, low}, 450},
		{"a base that is leaving yields", Trunk, 160, 160, []Want{leaving, camera(0, 1, low, 0)}, sets{0, low}, 300},
		{"its higher layers do not", Trunk, 1900, 1900, []Want{leaving, camera(0, 1, high, 0)}, sets{low | high, low}, 2300},
		{"meetings share higher layers", Trunk, 1900, 1900, []Want{camera(1, 0, high, low|high), camera(2, 0, high, low)}, sets{low | medium, low | medium}, 2300},
	} {
		demand := Allocate(Budget{Keep: test.keep * units.Kbps, Raise: test.raise * units.Kbps}, test.mode, test.wants)
		if got := granted(test.wants); !slices.Equal(got, test.granted) || demand.Next != test.next*units.Kbps {
			t.Errorf("%s: granted %v and next %v, want %v and %vkbps", test.name, got, demand.Next, test.granted, int(test.next))
		}
	}
}

func randomWants(random *rand.Rand, count int) []Want {
	wants := make([]Want, count)
	for i := range wants {
		wants[i] = camera(random.Uint32N(3), random.IntN(3), media.LayerSet(1+random.IntN(7)), media.LayerSet(random.IntN(8)))
		for layer, rate := range layerRates {
			wants[i].Rates[layer] = rate.Times(0.6 + random.Float64())
		}
	}
	return wants
}

func addThinnedRates(wants []Want) {
	for i := range wants {
		for layer, rate := range wants[i].Rates {
			wants[i].ThinnedRates[layer] = rate.Times(0.7)
		}
	}
}

func TestAllocationsKeepTheRules(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 3000 {
		mode, wants := Mode(round%2), randomWants(random, 1+random.IntN(12))
		if round%4 == 1 { // an access link
			addThinnedRates(wants)
		}
		keep := units.Rate(random.Int64N(int64(8 * units.Mbps)))
		budget := Budget{Keep: keep, Raise: keep.Times(raiseShare / keepShare)}
		demand := Allocate(budget, mode, wants)
		var used units.Rate
		var withheld, higher bool
		for _, want := range wants {
			used += want.cost(want.Granted, want.Thinned)
			withheld, higher = withheld || want.Granted == 0 || want.Granted == low && want.Thinned, higher || want.Granted > low
			if mode == Trunk && want.Granted != 0 && want.Granted&low == 0 || mode == LastMile && want.Granted&(want.Granted-1) != 0 ||
				grade(want.Granted, false) > grade(want.Wanted, false) {
				t.Fatalf("round %d: mode %d grants %+v", round, mode, want)
			}
		}
		if used != demand.Used || used > keep || withheld && higher {
			t.Fatalf("round %d: %+v under %v: %+v", round, demand, budget, wants)
		}
		if used < demand.Full && demand.Next <= budget.Raise {
			t.Fatalf("round %d: a step that fits was not taken: %+v under %v", round, demand, budget)
		}
		// Fed its own answer, it settles.
		for pass := 0; ; pass++ {
			before := granted(wants)
			for i := range wants {
				wants[i].Flowing = wants[i].Granted
			}
			if Allocate(budget, mode, wants); slices.Equal(before, granted(wants)) {
				break
			} else if pass == 3 {
				t.Fatalf("round %d: it flaps: %+v under %v", round, wants, budget)
			}
		}
	}
}

func TestAllocateDoesNotAllocate(t *testing.T) {
	wants := randomWants(rand.New(rand.NewPCG(1, 2)), 64)
	if count := testing.AllocsPerRun(10, func() { Allocate(Budget{Keep: 20 * units.Mbps, Raise: 18 * units.Mbps}, Trunk, wants) }); count != 0 {
		t.Errorf("%v allocations", count)
	}
}

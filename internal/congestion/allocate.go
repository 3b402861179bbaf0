package congestion

import (
	"cmp"
	"math/bits"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/protocol"
)

// Budget is how much a link may be given. The gap between its two rates is the hysteresis.
type Budget struct {
	Keep  units.Rate // what flows stays while the total is within this
	Raise units.Rate // a layer starts only if the total is then within this; at most Keep
	// Reserve is the share of both that only audio and base layers may use. At 1 no higher layer is granted.
	Reserve float64
}

// Higher is the budget within which higher layers are granted.
func (b Budget) Higher() Budget {
	return Budget{Keep: b.Keep.Times(1 - b.Reserve), Raise: b.Raise.Times(1 - b.Reserve)}
}

// Limit is Keep, or zero for a link that has shown no limit.
func (b Budget) Limit() units.Rate {
	if b.Keep >= units.Unlimited {
		return 0
	}
	return b.Keep
}

// Unconstrained is the budget of a link that has shown no limit.
var Unconstrained = Budget{Keep: units.Unlimited, Raise: units.Unlimited}

// Mode says how the layers of one source share a link.
type Mode uint8

// The modes.
const (
	// Trunk carries every wanted layer of a source together, and always its base layer.
	Trunk Mode = iota
	// LastMile carries one layer of a source: the highest wanted, or a lower one in its place.
	LastMile
)

// Want is one source that the far end of a link asks for.
type Want struct {
	Meeting uint32 // any number that tells meetings apart
	Rank    int    // within a meeting, lower is served first: the speaker is 0; ties go to what flows, then by place
	Audio   bool
	Leaving bool // it is about to go another way, so its base layer yields to all that stay
	// Rates is each layer's cost on this link, headers and repair included, averaged over a
	// second or more. Zero means that the source does not send that layer. The lowest with a rate is its base.
	Rates [protocol.LayerCount]units.Rate
	// ThinnedRates is, on an access link, each layer's cost at a lower frame rate, or zero where it has none.
	ThinnedRates [protocol.LayerCount]units.Rate
	Wanted       media.LayerSet
	Flowing      media.LayerSet // what the link carries now
	// Granted is Allocate's answer. It may hold a lower layer that stands in for a wanted one.
	Granted media.LayerSet
	// Thinned says that Flowing has the lower frame rate. Allocate sets it to whether Granted has.
	Thinned bool

	flowing int // its grade
}

// Demand is what an allocation uses and what it lacks. It tells the estimator when to probe.
type Demand struct {
	Used units.Rate // by what was granted
	Next units.Rate // the least Budget.Raise that would grant more; zero when nothing is lowered
	Full units.Rate // by all that is wanted
	// ShedBase says that some source was granted less than its whole base layer.
	ShedBase bool
}

// Allocate sets Granted in each of wants, and does not reorder them. Audio comes first, then every
// base layer, then higher ones; if any base layer does not fit, no higher layer is granted.
// A layer's lower frame rate is a step on the way to it.
// Meetings take turns, a layer at a time, and each gives its turns to its sources by rank.
func Allocate(budget Budget, mode Mode, wants []Want) Demand {
	var full units.Rate
	for i := range wants {
		want := &wants[i]
		want.flowing, want.Thinned = grade(want.Flowing, want.Thinned), false
		want.Granted = want.upTo(mode, protocol.High)
		full += want.cost(want.Granted, false)
	}
	if full <= budget.Higher().Raise {
		return Demand{Used: full, Full: full}
	}
	a := allocation{budget: budget, wants: wants, Demand: Demand{Full: full}}
	steps := make([]step, 0, stackSteps)
	for i := range wants {
		wants[i].Granted = 0
		if base := wants[i].upTo(mode, protocol.Low); base != 0 {
			steps = append(steps, step{want: i, layers: base, thinned: wants[i].thins(base), yields: wants[i].Leaving})
		}
	}
	a.ShedBase, steps = !a.take(steps), steps[:0]
	for i := range wants {
		if wants[i].Thinned {
			steps = append(steps, step{want: i, layers: wants[i].Granted})
		}
	}
	a.ShedBase = !a.take(steps) || a.ShedBase
	if a.ShedBase {
		return a.Demand
	}
	a.budget, steps = budget.Higher(), steps[:0]
	for i := range wants {
		below := wants[i].Granted
		for top := protocol.Medium; top <= protocol.High; top++ {
			if layers := wants[i].upTo(mode, top); layers != below {
				if wants[i].thins(layers) {
					steps = append(steps, step{want: i, layers: layers, thinned: true})
				}
				steps, below = append(steps, step{want: i, layers: layers}), layers
			}
		}
	}
	a.take(steps)
	return a.Demand
}

// upTo is what the link carries of w when top is the highest layer that it may. A layer that
// is wanted but cannot be had is replaced by the nearest one below it, or else by the base.
func (w *Want) upTo(mode Mode, top protocol.Layer) media.LayerSet {
	base := protocol.Low
	for base < protocol.LayerCount && w.Rates[base] <= 0 {
		base++
	}
	if base == protocol.LayerCount || w.Wanted == 0 {
		return 0
	}
	set, nearest := media.Only(base), base
	for layer := base; layer < protocol.LayerCount; layer++ {
		if layer <= top && w.Rates[layer] > 0 {
			nearest = layer
		}
		if w.Wanted.Has(layer) && mode == Trunk {
			set |= media.Only(nearest)
		} else if w.Wanted.Has(layer) {
			set = media.Only(nearest)
		}
	}
	return set
}

func (w *Want) thins(layers media.LayerSet) bool { return w.cost(layers, true) > 0 }

func (w *Want) cost(layers media.LayerSet, thinned bool) (rate units.Rate) {
	rates := &w.Rates
	if thinned {
		rates = &w.ThinnedRates
	}
	for layer := range protocol.Layer(protocol.LayerCount) {
		if layers.Has(layer) {
			rate += rates[layer]
		}
	}
	return rate
}

// grade orders sets by their highest layer, and then by its frame rate.
func grade(layers media.LayerSet, thinned bool) int {
	height := 2 * bits.Len8(uint8(layers))
	if thinned {
		return height - 1
	}
	return height
}

// flows reports whether the link already carries w at least as high as a step.
func (w *Want) flows(s step) bool { return grade(s.layers, s.thinned) <= w.flowing }

// allocation is one run of Allocate on a link that cannot carry everything.
type allocation struct {
	Demand
	budget Budget
	wants  []Want
}

// grant takes a step, if it fits.
func (a *allocation) grant(s step) bool {
	want := &a.wants[s.want]
	total := a.Used - want.cost(want.Granted, want.Thinned) + want.cost(s.layers, s.thinned)
	limit := a.budget.Raise
	if want.flows(s) {
		limit = a.budget.Keep
	}
	if total > limit && total > a.Used {
		if a.Next == 0 || total < a.Next {
			a.Next = total
		}
		return false
	}
	want.Granted, want.Thinned, a.Used = s.layers, s.thinned, total
	return true
}

// stackSteps is how many steps fit without allocating: every access link's, and most trunks'.
const stackSteps = 128

// step lifts one source by one layer, or to a layer's full frame rate.
type step struct {
	want    int
	layers  media.LayerSet
	thinned bool
	yields  bool
	turn    int // how many steps its meeting takes before it
}

// take tries every step in fair order, and reports whether all fitted. Between equals, what already
// flows comes first. The order never depends on rates, whose noise would shuffle it.
func (a *allocation) take(steps []step) bool {
	slices.SortStableFunc(steps, func(s, t step) int {
		x, y := &a.wants[s.want], &a.wants[t.want]
		return cmp.Or(cmp.Compare(x.Meeting, y.Meeting), first(x.Audio, y.Audio), cmp.Compare(x.Rank, y.Rank),
			cmp.Compare(y.flowing, x.flowing))
	})
	for i := 1; i < len(steps); i++ {
		if x, y := &a.wants[steps[i-1].want], &a.wants[steps[i].want]; x.Meeting == y.Meeting && x.Audio == y.Audio {
			steps[i].turn = steps[i-1].turn + 1
		}
	}
	slices.SortStableFunc(steps, func(s, t step) int {
		x, y := &a.wants[s.want], &a.wants[t.want]
		return cmp.Or(first(x.Audio, y.Audio), first(t.yields, s.yields), cmp.Compare(s.turn, t.turn), first(x.flows(s), y.flows(t)))
	})
	all := true
	for _, step := range steps {
		all = a.grant(step) && all
	}
	return all
}

// first orders true before false.
func first(x, y bool) int {
	switch {
	case x == y:
		return 0
	case x:
		return -1
	default:
		return 1
	}
}

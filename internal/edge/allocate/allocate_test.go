package allocate

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	ms  = time.Millisecond
	now = mono.Time(time.Hour)
)

// newView is a stage that asks for the high layer, and tiles. Nothing plays yet.
func newView(tiles int) []Picture {
	view := make([]Picture, 1+tiles)
	for i := range view {
		view[i] = Picture{Offered: media.Only(protocol.Low), Playing: media.NoLayer, Choice: Choice{Target: media.NoLayer}}
		for layer, rate := range []units.Rate{100 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps} {
			view[i].Layers[layer] = Layer{Rate: rate, Reduced: rate.Times(0.6), KeyBytes: 3000}
		}
	}
	view[0].Stage, view[0].Offered = true, media.AllLayers
	return view
}

func budgetOf(rate units.Rate) Budget {
	return Budget{Link: congestion.Budget{Keep: rate, Raise: rate}, CPU: shedding.All.Budget(0, 100)}
}

// targets has a letter for each picture's layer, in lower case if its frame rate is reduced.
func targets(view []Picture) (text string) {
	for _, p := range view {
		letter := "LMH-"[min(p.Target, protocol.LayerCount):][:1]
		if p.Reduced != "" {
			letter = strings.ToLower(letter)
		}
		text += letter
	}
	return text
}

func TestEachBudgetGivesBaseLayersFirst(t *testing.T) {
	for _, c := range []struct {
		name string
		kbps units.Rate
		edit func(*Budget, []Picture)
		want string
	}{
		{"room for all", 2000, nil, "HLL"},
		{"the stage loses frames", 1200, nil, "hLL"},
		{"then a layer", 800, nil, "MLL"},
		{"sound comes first", 720, func(b *Budget, _ []Picture) { b.Sound = 40 * units.Kbps }, "mLL"},
		{"tiles lose frames before one stops", 230, nil, "Lll"},
		{"the last tile stops", 130, nil, "ll-"},
		{"slow keyframes make a lower layer better", 1200, func(_ *Budget, v []Picture) { v[0].Layers[protocol.High].KeyBytes = 50_000 }, "MLL"},
		{"CPU for base layers", 2000, func(b *Budget, _ []Picture) { b.CPU.Layers = media.Only(protocol.Low) }, "LLL"},
		{"CPU for two pictures", 2000, func(b *Budget, _ []Picture) { b.CPU = shedding.Budget{Layers: media.Only(protocol.Low), Pictures: 2} }, "LL-"},
		{"a shared link's first level", 2000, func(b *Budget, _ []Picture) { b.Shared, b.Levels = true, 1 }, "L--"},
		{"its first higher layer", 2000, func(b *Budget, _ []Picture) { b.Shared, b.Levels = true, sharedlink.BaseLevels+1 }, "MLL"},
	} {
		view, budget := newView(2), budgetOf(c.kbps*units.Kbps)
		if c.edit != nil {
			c.edit(&budget, view)
		}
		if r := Layers(now, view, &budget); targets(view) != c.want || r.Shed != strings.ContainsAny(c.want, "l-") {
			t.Errorf("%s: got %s, not %s, with %+v", c.name, targets(view), c.want, r)
		}
	}
}

func TestNoAllocationExceedsItsBudgetOrPutsAHigherLayerFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		view := newView(random.IntN(40))
		for step := range 20 {
			budget := budgetOf(units.Rate(random.IntN(6000)) * units.Kbps)
			r, got := Layers(now.Add(time.Duration(step)*time.Second), view, &budget), targets(view)
			if r.Used > budget.Link.Keep || strings.ContainsAny(got, "mMhH") && strings.ContainsAny(got, "l-") {
				t.Fatalf("%v gave %s, which takes %v", budget.Link.Keep, got, r.Used)
			}
		}
	}
}

func TestALoweredLayerPlaysOnOnlyWhileThereIsNearlyRoom(t *testing.T) {
	for kbps, stops := range map[units.Rate]bool{1000: false, 750: true} {
		view, budget := newView(2), budgetOf(kbps*units.Kbps)
		view[0].Playing, view[0].Target = protocol.High, protocol.High
		if r := Layers(now, view, &budget); targets(view) != "MLL" || view[0].Stop != stops || r.Shed != stops {
			t.Errorf("%d kbps gave %s, and the high layer stops: %t", kbps, targets(view), view[0].Stop)
		}
	}
}

func TestATileWithNoCPUTricklesWhileAnybodyGetsAHigherLayer(t *testing.T) {
	for ago, want := range map[time.Duration]string{100 * ms: "LL", time.Second: "L-"} {
		view, budget := newView(1), budgetOf(units.Unlimited)
		budget.CPU, budget.HigherAt = shedding.Budget{Layers: media.Only(protocol.Low), Pictures: 1}, now.Add(-ago)
		view[0].Playing, view[1].Playing = protocol.Low, protocol.Low
		if Layers(now, view, &budget); targets(view) != want || view[1].Trickles != (want == "LL") {
			t.Errorf("%v after a higher layer: %s, %+v", ago, targets(view), view[1].Choice)
		}
	}
}

func TestAUsualViewTakesNoMemory(t *testing.T) {
	view, budget := newView(24), budgetOf(units.Mbps)
	if count := testing.AllocsPerRun(10, func() { Layers(now, view, &budget) }); count > 0 {
		t.Errorf("it allocates %v times", count)
	}
}

func TestTheOrderOfFrames(t *testing.T) {
	stood := func(d time.Duration, f Frame) Frame {
		f.Target, f.FinishedAt, f.ActiveAt, f.Unsent = f.Layer, now.Add(-d), now.Add(-d), cmp.Or(f.Unsent, 1000)
		return f
	}
	stage, tile, resend := Frame{First: true, Stage: true, Layer: protocol.High}, Frame{}, Frame{Resend: true, Layer: protocol.High}
	newStage := Frame{First: true, Stage: true, Layer: protocol.High, NewKey: true}
	for name, c := range map[string]struct {
		link  Link
		order []Frame
	}{
		"who has stood longest":       {Link{Limited: true}, []Frame{resend, stood(90*ms, tile), stood(60*ms, stage), stood(30*ms, tile)}},
		"a keyframe that is in time":  {Link{Limited: true}, []Frame{stood(80*ms, Frame{Unsent: 10_000}), stood(70*ms, tile), stood(80*ms, Frame{Unsent: 20_000})}},
		"bases in a late flush":       {Link{Late: true}, []Frame{{Resend: true}, stood(0, tile), resend, stood(90*ms, stage)}},
		"tiles before a policer":      {Link{Guarded: true}, []Frame{stood(0, tile), resend, stood(90*ms, Frame{Stage: true})}},
		"stages on a shared link":     {Link{Shared: true, BasesOnly: true, StagesPlayOn: true}, []Frame{resend, stood(0, stage), stood(90*ms, newStage), stood(150*ms, tile)}},
		"a tile beside higher layers": {Link{Shared: true, StagesPlayOn: true}, []Frame{stood(100*ms, tile), stood(90*ms, newStage), stood(0, stage)}},
	} {
		c.link.Pace = 800 * units.Kbps
		sorted := slices.Clone(c.order)
		slices.Reverse(sorted)
		slices.SortStableFunc(sorted, func(a, b Frame) int {
			first, since := Priority(now, &a, &c.link)
			second, other := Priority(now, &b, &c.link)
			return cmp.Or(cmp.Compare(first, second), cmp.Compare(since, other))
		})
		if !slices.Equal(sorted, c.order) {
			t.Errorf("%s: the order is %+v", name, sorted)
		}
	}
}

// Its neighbours keep their higher layers, and its base layer may be a second away.
func TestOnASharedLinkALayerThatLagsPlaysUntilItIsReplaced(t *testing.T) {
	for shared, stops := range map[bool]bool{false: true, true: false} {
		view, budget := newView(0), budgetOf(units.Unlimited)
		budget.Limited, budget.Shared, budget.Levels = 300*units.Kbps, shared, sharedlink.BaseLevels
		view[0].Offered, view[0].Playing, view[0].ReadyAt, view[0].Unsent = media.Only(protocol.Low), protocol.Medium, now.Add(-500*ms), 10_000
		shed := Layers(now, view, &budget).Shed // which keeps higher layers from starting before it is back
		if view[0].Target != protocol.Low || view[0].Stop != stops || shed != stops {
			t.Errorf("shared: %t; %+v", shared, view[0])
		}
	}
}

package audit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

func TestMergedQuantilesMatchSorting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts [3]Distribution
	values := make([]float64, 10_000)
	for i := range values {
		values[i] = math.Exp(random.NormFloat64()*3) * float64(min(i%50, 1))
		parts[i%len(parts)].Add(values[i])
	}
	var whole Distribution
	for i := range parts {
		whole.Merge(&parts[i])
	}
	slices.Sort(values)
	for _, rank := range []int{1, 200, 201, 5000, 9900, 9990, 10_000} {
		if got, want := *whole.Quantile(float64(rank) / 10_000), values[rank-1]; got < want-smallest || got > want*1.004 {
			t.Errorf("rank %d: got %v, want %v or just above", rank, got, want)
		}
	}
}

func TestAQuantileOnAMissIsNull(t *testing.T) {
	var d Distribution
	if d.Summary().P50 != nil {
		t.Error("an empty distribution has a median")
	}
	d.AddN(5, 99)
	d.Miss()
	if s := d.Summary(); s.P99 == nil || *s.P99 != 5 || s.P999 != nil || s.Max != nil || s.Count != 100 {
		t.Errorf("with one miss in 100: %+v", s)
	}
	if d.Miss(); d.Summary().P99 != nil {
		t.Error("two misses in 101 must hide the p99")
	}
}

func TestSteadyAndCalm(t *testing.T) {
	at := func(seconds float64) mono.Time { return mono.Time(seconds * float64(time.Second)) }
	squeeze := Event{Index: 1, Kind: scenario.SetTrunk, Start: at(30)}
	open := Timeline{}.With(Event{Kind: scenario.Crash, Start: at(10), End: at(20)}).With(squeeze)
	squeeze.End = at(40)
	timeline := open.With(squeeze)
	for _, want := range []struct {
		from, to     float64
		steady, calm bool
	}{
		{1, 9.9, true, true}, {9, 10, false, false}, {12.9, 13, false, false}, {13, 19.9, true, true}, {22, 22, false, false},
		{33, 39, true, false}, {42, 42, false, false}, {44, 44, true, false}, {45, 99, true, true},
	} {
		if timeline.Steady(at(want.from), at(want.to)) != want.steady || timeline.Calm(at(want.from), at(want.to)) != want.calm {
			t.Errorf("want %+v", want)
		}
	}
	if open.Calm(at(99), at(99)) {
		t.Error("a trunk event that has not ended is still in force")
	}
}

func TestTalliesKeepFewExamplesAndCountAll(t *testing.T) {
	whole, part := NewPromises(), NewPromises()
	for i := range MaxExamples - 1 {
		part[NoLoops].Violate("loop %d", i)
	}
	whole.Merge(part)
	whole.Merge(part)
	if got := whole[NoLoops]; len(got.Examples) != MaxExamples || whole.Violations() != 2*(MaxExamples-1) {
		t.Errorf("%d examples of %d violations", len(got.Examples), got.Violations)
	}
}

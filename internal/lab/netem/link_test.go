package netem

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const ms = time.Millisecond

func sendEvery(link *Link, gap time.Duration, count int) []Fate {
	fates := make([]Fate, count)
	for i := range fates {
		fates[i] = link.Send(mono.Time(i)*mono.Time(gap), 1000-HeaderBytes)
	}
	return fates
}

func TestQueueFillsThenDropsTheTail(t *testing.T) {
	link := NewLink(Shape{Capacity: 8 * units.Mbps, Queue: 5 * ms, Delay: 30 * ms}, 1, 1)
	for i, fate := range sendEvery(link, 0, 10) {
		if i > 5 && fate.Outcome != Overflowed || i <= 5 && fate.At != mono.Time(time.Duration(31+i)*ms) {
			t.Errorf("packet %d: %+v", i, fate)
		}
	}
	link.SetShape(Shape{Capacity: 80 * units.Mbps, Queue: 50 * ms})
	if fate := link.Send(0, 1000); fate.Outcome != Delivered || fate.At != mono.Time(36*ms) {
		t.Errorf("after a change, a packet must still follow those ahead of it: %+v", fate)
	}
}

func TestPolicerPassesItsBucketThenItsRateAndNeverDelays(t *testing.T) {
	link := NewLink(Shape{Capacity: 8 * units.Mbps, Queue: 50 * ms, Policer: 30_000, Delay: 30 * ms}, 1, 1)
	for _, phase := range []struct {
		from, gap    time.Duration
		sent, passed int
	}{
		{0, 0, 100, 30},                // a full bucket
		{ms / 4, ms / 4, 4002, 1000},   // four times the rate, for a second
		{10 * time.Second, 0, 100, 30}, // a long silence earns one bucket, no more
	} {
		passed := 0
		for i := range phase.sent {
			at := mono.Time(phase.from + time.Duration(i)*phase.gap)
			switch fate := link.Send(at, 1000-HeaderBytes); fate {
			case Fate{At: at.Add(30 * ms)}:
				passed++
			case Fate{Outcome: Overflowed}:
			default:
				t.Fatalf("at %v: %+v", at, fate)
			}
		}
		if passed != phase.passed {
			t.Errorf("%+v: %d passed", phase, passed)
		}
	}
}

func TestLossHasItsShareAndBurst(t *testing.T) {
	for _, want := range []struct{ loss, burst, run float64 }{{0.01, 1, 1.01}, {0.01, 3, 3}, {0.3, 8, 8}, {0.8, 2, 5}} {
		var lost, runs float64
		fates := sendEvery(NewLink(Shape{Loss: want.loss, Burst: want.burst}, 1, 1), ms, 500_000)
		for i, fate := range fates {
			if fate.Outcome == Lost {
				if lost++; i == 0 || fates[i-1].Outcome != Lost {
					runs++
				}
			}
		}
		if loss := lost / float64(len(fates)); math.Abs(loss/want.loss-1) > 0.1 || math.Abs(lost/runs/want.run-1) > 0.1 {
			t.Errorf("%+v: lost %v in runs of %v", want, loss, lost/runs)
		}
	}
}

func TestOnlyReorderChangesTheOrder(t *testing.T) {
	for _, reorder := range []float64{0, 0.1} {
		var passed, twice float64
		fates := sendEvery(NewLink(Shape{Jitter: 5 * ms, Reorder: reorder, Duplicate: 0.2}, 1, 1), ms, 20_000)
		for i, fate := range fates[1:] {
			if fate.At < fates[i].At {
				passed++
			}
			if fate.Twice {
				twice++
			}
			if took := fate.At.Sub(mono.Time(i+1) * mono.Time(ms)); took < 0 || took > 5*ms+ReorderHold {
				t.Fatalf("packet %d took %v", i+1, took)
			}
		}
		if math.Abs(passed/20_000-reorder*(1-reorder)) > reorder/10 || math.Abs(twice/20_000-0.2) > 0.02 {
			t.Errorf("reorder %v: %v were passed and %v doubled", reorder, passed, twice)
		}
	}
}

func TestSeedAndStreamDecideAll(t *testing.T) {
	run := func(seed, stream uint64) [64]Fate {
		return [64]Fate(sendEvery(NewLink(Shape{Loss: 0.5, Jitter: ms}, seed, stream), ms, 64))
	}
	if first := run(1, 1); first != run(1, 1) || first == run(2, 1) || first == run(1, 2) {
		t.Error("fates must depend on the seed and the stream, and nothing else")
	}
}

package sim_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/invent"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// lagging is a seed's scenario with relays that fall seconds behind each other, as on overloaded machines,
// and with more clients displaced. A trunk's delay rises in steps that its link survives.
func lagging(t *testing.T, seed uint64) *scenario.Scenario {
	const step, stepEvery = 200 * time.Millisecond, 400 * time.Millisecond
	s, random := invented(t, seed, invent.Size{}), rand.New(rand.NewPCG(seed, 0))
	between := func(from, to time.Duration) time.Duration { return from + time.Duration(random.Int64N(int64(to-from))) }
	if random.IntN(3) == 0 {
		s.LAN.Delay = between(20*time.Millisecond, 150*time.Millisecond)
	}
	for i, trunk := range s.Trunks {
		at, delay := between(0, s.Duration/2), trunk.Shape.Delay
		for steps := random.IntN(2) * random.IntN(20); steps > 0 && at < s.Duration; steps-- {
			delay += step
			s.Events = append(s.Events, scenario.Event{Kind: scenario.SetTrunk, At: at, Trunk: i, Set: scenario.ShapeChange{Delay: new(delay)}})
			at += stepEvery
		}
	}
	for range 3 {
		kind := []scenario.EventKind{scenario.Crash, scenario.Pause, scenario.Isolate, scenario.Drain}[random.IntN(4)]
		s.Events = append(s.Events, scenario.Event{Kind: kind, At: between(s.Duration/3, s.Duration), Lasts: between(time.Second, 4*time.Second), Victim: "busiest", Disk: scenario.KeptDisk})
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	return s
}

// TestLagCostsTimeButNoRightAnswer holds the promises that have no deadline. It takes -seeds.
func TestLagCostsTimeButNoRightAnswer(t *testing.T) {
	t.Parallel()
	sweep(t, "lag", func(uint64, *sim.Result) {})
}

func TestAPictureThatStoodBeforeAMoveHasANoticeInTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{64, 129, 277, 307, 344, 351, 1000031, 1000648} {
		if tally := runSeed(lagging(t, seed)).Promises[audit.ExplicitRefusal]; tally.Violations > 0 {
			t.Errorf("seed %d: %v", seed, tally.Examples)
		}
	}
}

func TestASpeakerWhomAMovedClientHasNotHeardOfHasANoticeInTime(t *testing.T) {
	t.Parallel()
	if tally := runSeed(lagging(t, 541)).Promises[audit.ExplicitRefusal]; tally.Violations > 0 {
		t.Error(tally.Examples)
	}
}

func TestEveryLackHasANoticeThroughSeveralMoves(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-notices-missed-through-several-moves", "no notice", func(t *testing.T) {
		for _, seed := range []uint64{1000106, 1000433, 1000466, 1000618, 1000732, 1000340, 1200038, 1200116, 9100005, 9100084, 9100155} {
			if tally := runSeed(lagging(t, seed)).Promises[audit.ExplicitRefusal]; tally.Violations > 0 {
				t.Fatalf("seed %d: %v", seed, tally.Examples)
			}
		}
	})
}

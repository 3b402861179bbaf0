package sim_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"trunkline/internal/lab/scenario"
)

func TestSoundKeepsThePromises(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/sound.yaml")
	if err != nil {
		t.Fatal(err)
	}
	result := run(s)
	if failure := result.Failure(); failure != "" {
		t.Error(failure)
	}
	sound := result.Clients.Sound
	figures := fmt.Sprintf("delay excess p50 %.1f ms, p99 %.1f ms; lost share %.4f; %d of %d turns clipped; back in %.0f ms; %d silent packets on trunks",
		*sound.DelayExcess.P50, *sound.DelayExcess.P99, *sound.LostShare, sound.TurnsClipped, sound.Turns, *sound.Resume.Max, result.Links.SilentPackets)
	// The trunks lose 1% each, which must be mended in time.
	if t.Log(figures); result.Links.SilentPackets > 0 || sound.Turns < 100 || *sound.LostShare > 0.002 || *sound.DelayExcess.P99 > 45 {
		t.Error("that is not good enough")
	}
}

// The trunks may lose a turn's first packet beyond repair like any other, which about one run in a hundred does.
func TestTurnsBeginWhole(t *testing.T) {
	t.Parallel()
	var clipped atomic.Int32
	eachSeed(1, 12, func(seed uint64) {
		s, err := scenario.Load("../../../scenarios/sound.yaml")
		if err != nil {
			t.Error(err)
			return
		}
		s.Seed = seed
		if sound := run(s).Clients.Sound; sound.Turns == 0 || sound.TurnsClipped > 0 {
			t.Logf("seed %d: %d of %d turns clipped", seed, sound.TurnsClipped, sound.Turns)
			clipped.Add(1)
		}
	})
	if clipped.Load() > 1 {
		t.Errorf("%d of 12 runs clip a turn", clipped.Load())
	}
}

package congestion

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

const jitteryRuns = 30

// jittery is a viewer on a line with nine times the rate that it asks for.
func jittery(shape netem.Shape) setup {
	s := home()
	s.shape, s.wanted, s.duration = shape, watching(4), 30*time.Second
	s.shape.Capacity, s.shape.Queue, s.shape.Delay = 20*units.Mbps, 100*ms, 15*ms
	return s
}

func TestJitterWithRandomLossIsNoDownload(t *testing.T) {
	for _, shape := range []netem.Shape{
		{Jitter: 50 * ms, Loss: 0.01}, {Jitter: 30 * ms, Loss: 0.01, Burst: 3}, {Jitter: 40 * ms, Loss: 0.04}, {Jitter: 50 * ms, Loss: 0.02, Burst: 4},
	} {
		t.Run(fmt.Sprint(shape.Jitter, " ", shape.Loss), func(t *testing.T) {
			t.Parallel()
			low := 0.0
			for seed := range uint64(jitteryRuns) {
				low += share(simulate(jittery(shape), seed).moments, lowered) / jitteryRuns
			}
			if t.Logf("lowered for %.3f of the time", low); low > 0.05 {
				t.Fail()
			}
		})
	}
}

func TestHeavyJitterNeverPassesForADownload(t *testing.T) {
	for seed := range uint64(10 * jitteryRuns) {
		if slices.ContainsFunc(simulate(jittery(netem.Shape{Jitter: 50 * ms, Loss: 0.01}), seed).moments, func(m moment) bool { return m.competing }) {
			t.Fatalf("seed %d is taken for a download", seed)
		}
	}
}

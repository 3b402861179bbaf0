package congestion

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

func TestJitterWithRandomLossIsNoDownload(t *testing.T) {
	const runs = 30
	for _, shape := range []netem.Shape{
		{Jitter: 50 * ms, Loss: 0.01}, {Jitter: 30 * ms, Loss: 0.01, Burst: 3}, {Jitter: 40 * ms, Loss: 0.04}, {Jitter: 50 * ms, Loss: 0.02, Burst: 4},
	} {
		t.Run(fmt.Sprint(shape.Jitter, " ", shape.Loss), func(t *testing.T) {
			t.Parallel()
			s, low := home(), 0.0
			s.shape, s.wanted, s.duration = shape, watching(4), 30*time.Second
			s.shape.Capacity, s.shape.Queue, s.shape.Delay = 20*units.Mbps, 100*ms, 15*ms
			for seed := range uint64(runs) {
				low += share(simulate(s, seed).moments, lowered) / runs
			}
			if t.Logf("lowered for %.3f of the time", low); low > 0.05 {
				t.Fail()
			}
		})
	}
}

package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestBurstsOfRandomLossDoNotHoldAWideTrunkUp(t *testing.T) {
	for seed := range uint64(200) {
		s := simulate(setup{
			mode: Trunk, wanted: []media.LayerSet{media.Only(protocol.Medium), media.Only(protocol.Low)}, duration: 20 * time.Second,
			shape: netem.Shape{Capacity: 400 * units.Mbps, Queue: 50 * ms, Delay: 75 * ms, Loss: 0.04, Burst: 3},
		}, seed)
		var longest time.Duration
		for _, m := range s.moments[2*longestSurvey/momentLength:] {
			longest = max(longest, m.held)
		}
		if longest > 500*ms {
			t.Errorf("seed %d: a packet waited %v for the pacer", seed, longest)
		}
	}
}

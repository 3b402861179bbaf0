package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// Under a quota a relay sends a train's tail in two goes. Each overflows a shallow queue, which runs empty in between.
func TestASenderThatIsStoppedInATrainFindsNoThinnerLink(t *testing.T) {
	const capacity, size = 3450 * units.Kbps, 1000
	path := netem.NewLink(netem.Shape{Capacity: capacity, Queue: 20 * ms}, 1, 1)
	var e AccessEstimator
	var fates []netem.Fate
	send := func(now mono.Time) {
		e.Sent(now, uint16(len(fates)), size)
		fates = append(fates, path.Send(now, size-netem.HeaderBytes))
	}
	for range 12 {
		send(simZero)
	}
	for _, from := range []time.Duration{0, 100 * ms} {
		for i := range 24 {
			send(simZero.Add(from + time.Duration(i+1)*capacity.Time(size)/3))
		}
	}
	for seq, fate := range fates {
		if fate.Outcome == netem.Delivered {
			e.Arrived(uint16(seq), fate.At.Sub(simZero))
		} else {
			e.Lost(uint16(seq))
		}
	}
	e.baseline.add(simZero, e.report.fastest)
	if got := e.readTrain(0, 11, int64(len(fates)-1)); got.outcome == overflowed && got.most < capacity.Times(apart) {
		t.Errorf("%v is taken for %v", capacity, got.most)
	}
}

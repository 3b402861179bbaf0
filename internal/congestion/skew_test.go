package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
)

// climb sends a burst every 100 ms, whose delay rises by 2 ms each time up to a most.
func climb(e *Estimator, most time.Duration) {
	e.SetDemand(Demand{Used: units.Mbps, Full: units.Mbps})
	var seq uint16
	for burst := range time.Duration(40) {
		now := simZero.Add(burst * 100 * ms)
		for range 10 {
			e.Sent(now, seq, 1200)
			e.Arrived(seq, burst*100*ms+min(burst*2*ms, most))
			seq++
		}
		e.Update(now.Add(90 * ms))
	}
}

func TestASenderThatLosesItsCoreFindsNoDownload(t *testing.T) {
	var e Estimator
	e.SetSkew(30 * ms)
	if climb(&e, 30*ms); e.Climbing() || e.Crowded() {
		t.Error("the sender's own delay is taken for a queue")
	}
}

func TestADelayThatClimbsBeyondTheSkewIsAQueue(t *testing.T) {
	var e Estimator
	e.SetSkew(10 * ms)
	if climb(&e, 60*ms); !e.Crowded() {
		t.Error("the queue is not seen")
	}
}

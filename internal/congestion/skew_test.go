package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
)

// climb sends a burst every 100 ms, whose delay rises by 2 ms each time up to a most.
func climb(e *AccessEstimator, most time.Duration) {
	e.SetDemand(Demand{Used: units.Mbps, Full: units.Mbps})
	var seq uint16
	for at := time.Duration(0); at < 4*time.Second; at += 100 * ms {
		now := simZero.Add(at)
		for range 10 {
			e.Sent(now, seq, 1200)
			e.Arrived(seq, at+min(at/50, most))
			seq++
		}
		e.Update(now.Add(90 * ms))
	}
}

func TestASenderThatLosesItsCoreFindsNoDownload(t *testing.T) {
	var e AccessEstimator
	e.SetSkew(30 * ms)
	if climb(&e, 30*ms); e.Climbing() || e.download.sure {
		t.Error("the sender's own delay is taken for a queue")
	}
}

func TestADelayThatClimbsBeyondTheSkewIsAQueue(t *testing.T) {
	var e AccessEstimator
	e.SetSkew(10 * ms)
	if climb(&e, 60*ms); !e.download.sure {
		t.Error("the queue is not seen")
	}
}

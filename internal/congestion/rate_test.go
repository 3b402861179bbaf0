package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

func TestSendRateHoldsBeyondTheLongestHistory(t *testing.T) {
	const size = 1250
	for _, rate := range []units.Rate{2 * units.Mbps, 400 * units.Mbps, 2 * units.Gbps} {
		var e AccessEstimator
		now := mono.Time(time.Minute)
		for seq := range rate.Bytes(time.Second) / size {
			now = now.Add(rate.Time(size))
			e.Sent(now, uint16(seq), size)
			e.Arrived(uint16(seq), time.Duration(now))
		}
		if got := e.SendRate(now); got < rate.Times(0.98) || got > rate.Times(1.02) || e.SendRate(now.Add(time.Second)) != 0 {
			t.Errorf("sending at %d reads as %d, and a second later as %d", rate, got, e.SendRate(now.Add(time.Second)))
		}
	}
}

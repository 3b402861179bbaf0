package tunnel

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// line carries 30 messages a second to a meter, with its probes.
type line struct {
	meter
	now, free mono.Time
}

// carry sends at a rate, or at the meter's capacity if that is lower. A stall holds the line for 200 ms once a second.
func (l *line) carry(span time.Duration, capacity, offered units.Rate, stalls bool) {
	const step = time.Second / 30
	for end := l.now.Add(span); l.now < end; l.now = l.now.Add(step) {
		rate := offered
		if l.capacity != 0 {
			rate = min(rate, l.capacity.Times(0.8))
		}
		padding, _ := l.probe(l.now)
		for _, bytes := range []int{100, rate.Bytes(step), padding} {
			l.free = max(l.free, l.now).Add(capacity.Time(bytes))
			at := l.free
			if into := time.Duration(at) % time.Second; stalls && into < 200*time.Millisecond {
				at = at.Add(200*time.Millisecond - into)
			}
			l.arrive(l.now, at.Add(time.Hour), bytes)
		}
	}
}

func TestAMeterFollowsItsLineDownAndUp(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		l := new(line)
		for _, capacity := range []units.Rate{100 * units.Mbps, 1200 * units.Kbps, 300 * units.Kbps, 1500 * units.Kbps, 100 * units.Mbps} {
			l.carry(10*time.Second, capacity, 2*units.Mbps, stalls)
			if wide := capacity > wideRate; wide != (l.capacity == 0) || !wide && (l.capacity < capacity.Times(0.7) || l.capacity > capacity.Times(1.15)) {
				t.Errorf("with stalls %v, a line of %v is taken for one of %v", stalls, capacity, l.capacity)
			}
		}
	}
}

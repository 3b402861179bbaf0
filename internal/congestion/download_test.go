package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
)

func TestADownloadCostsNoBaseLayer(t *testing.T) {
	line := func(capacity units.Rate, queue time.Duration, tiles int) condition {
		return condition{capacity.String() + " " + queue.String(), func(s *setup) {
			s.shape.Capacity, s.shape.Queue, s.shape.Loss, s.wanted = capacity, queue, 0, watching(tiles)
		}}
	}
	lines := []condition{line(4*units.Mbps, time.Second, 0), line(4*units.Mbps, 300*ms, 3), line(10*units.Mbps, 500*ms, 6), line(25*units.Mbps, 100*ms, 8), line(3*units.Mbps, 50*ms, 2)}
	each(t, "home", home(), lines, func(f *figures, s setup) {
		s.changes, s.duration = []change{{3 * time.Second, s.shape}}, 40*time.Second
		s.changes[0].shape.Download = true
		moments := simulate(s, f.seed).between(s.changes[0].at, s.duration)
		f.atMost("shed", share(moments, func(m moment) bool { return m.shedBase }), 0.05)
	})
}

package congestion

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// download is a TCP CUBIC flow (RFC 9438) that shares the path.
type download struct {
	window, peak float64 // in packets; peak is zero during slow start
	lossAt       mono.Time
	flying       []segment
}

type segment struct {
	sent, acked mono.Time
	lost        bool
}

func (d *download) run(now mono.Time, path *netem.Link) {
	const backOff, growth = 0.7, 0.4
	for ; len(d.flying) > 0 && d.flying[0].acked <= now; d.flying = d.flying[1:] {
		switch oldest := d.flying[0]; {
		case oldest.lost && oldest.sent > d.lossAt:
			d.peak, d.window, d.lossAt = d.window, backOff*d.window, now
		case oldest.lost:
		case d.peak == 0:
			d.window++
		default:
			d.window = d.peak + growth*math.Pow(now.Sub(d.lossAt).Seconds()-math.Cbrt(d.peak*(1-backOff)/growth), 3)
		}
	}
	for d.window = max(d.window, 2); float64(len(d.flying)) < d.window; {
		fate, shape := path.Send(now, 1472), path.Shape()
		d.flying = append(d.flying, segment{now, now.Add(fate.Queued + 2*shape.Delay + ms), fate.Outcome != netem.Delivered})
	}
}

func TestADownloadCostsNoBaseLayer(t *testing.T) {
	line := func(capacity units.Rate, queue time.Duration, tiles int) condition {
		return condition{capacity.String() + " " + queue.String(), func(s *setup) {
			s.shape.Capacity, s.shape.Queue, s.shape.Loss, s.wanted = capacity, queue, 0, watching(tiles)
		}}
	}
	lines := []condition{line(4*units.Mbps, time.Second, 0), line(4*units.Mbps, 300*ms, 3), line(10*units.Mbps, 500*ms, 6), line(25*units.Mbps, 100*ms, 8), line(3*units.Mbps, 50*ms, 2)}
	each(t, "home", home(), lines, func(f *figures, s setup) {
		s.downloadFrom, s.duration = 3*time.Second, 40*time.Second
		moments := simulate(s, f.seed).between(s.downloadFrom, s.duration)
		f.atMost("shed", share(moments, func(m moment) bool { return m.shedBase }), 0.05)
	})
}

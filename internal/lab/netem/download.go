package netem

import (
	"math"
	"time"

	"trunkline/internal/sys/mono"
)

// The flow is TCP CUBIC (RFC 9438), without its Reno-friendly region. Only a full queue makes it back off.
const (
	segmentBytes = 1500
	backOff      = 0.7
	cubicGrowth  = 0.4
	firstWindow  = 10
)

// download is an endless transfer that shares a link's queue.
type download struct {
	window, peak float64 // in segments; peak is zero during slow start
	lossAt       mono.Time
	flying       []segment
}

type segment struct {
	sent, acked mono.Time
	lost        bool
}

// runDownload lets the flow send all that it would have by now.
func (l *Link) runDownload(now mono.Time) {
	d := &l.download
	if d.window == 0 {
		d.window = firstWindow
		l.fillWindow(now)
	}
	for d.flying[0].acked <= now {
		oldest := d.flying[0]
		d.flying = d.flying[1:]
		switch at := oldest.acked; {
		case oldest.lost && oldest.sent >= d.lossAt:
			d.peak, d.window, d.lossAt = d.window, backOff*d.window, at
		case oldest.lost:
		case d.peak == 0:
			d.window++
		default:
			d.window = d.peak + cubicGrowth*math.Pow(at.Sub(d.lossAt).Seconds()-math.Cbrt(d.peak*(1-backOff)/cubicGrowth), 3)
		}
		d.window = max(d.window, 2)
		l.fillWindow(oldest.acked)
	}
}

func (l *Link) fillWindow(now mono.Time) {
	for d := &l.download; float64(len(d.flying)) < d.window; {
		queued, ok := l.enqueue(now, segmentBytes)
		acked := now.Add(queued + 2*l.shape.Delay + time.Millisecond)
		if n := len(d.flying); n > 0 {
			acked = max(acked, d.flying[n-1].acked)
		}
		d.flying = append(d.flying, segment{now, acked, !ok})
	}
}

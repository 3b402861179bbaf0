package congestion

import (
	"time"

	"trunkline/internal/sys/mono"
)

// Jitter can hide each single wait behind a download, and a queue that is never empty has no baseline. But a download drops
// packets only at the top of its cycle, while random loss and a policer take no notice of the delay. So a jittery line
// that has once been suspected carries only base layers whenever its reports with losses are later than the others.
const (
	// The usual delay is a mean over about meanReports.
	meanReports = 64
	// In units of the usual spread: the bounds on one report's lateness, what is excused of it, and the sum that is a sign.
	leastLate, mostLate = -1, 2
	excusedLate         = 0.3
	correlationSign     = 0.5
	// sawtoothPeriod is how long a download takes to fill a shallow queue again.
	sawtoothPeriod = 5 * time.Second
)

// correlation is a CUSUM test of whether loss goes with delay.
type correlation struct {
	reports      micros
	mean, spread micros // of the reports' least delays
	sum          float64
}

// mayHideDownload reports whether the line has been suspected before, and its queue may be too shallow to show one.
func (e *Estimator) mayHideDownload() bool {
	return (e.had[onProbation] || e.had[competing]) && e.holds < deepQueue
}

func (e *Estimator) onCorrelation(now mono.Time, r report) {
	c := &e.correlation
	if c.reports == 0 {
		c.mean = r.fastest.delay
	}
	late := r.fastest.delay - c.mean
	switch {
	case e.state == ruledOut, e.state == alone && !e.mayHideDownload():
		c.sum = 0
	case r.lost > 0 && e.delayNoise() >= leastWait && e.spacing.lineRate() != 0 && r.fastestIndex >= e.history.oldest:
		rate := e.spacing.usual.rate()
		own := e.history.ownWait(r.fastestIndex, rate, false) - microsOf(rate.Time(int(r.fastest.bytes)))
		if own >= leastWait {
			break
		}
		lateness := min(max(float64(late-own)/float64(max(c.spread, stair)), leastLate), mostLate)
		c.sum = min(max(0, c.sum+lateness-excusedLate), 2*mostLate)
		if c.sum > correlationSign {
			e.suspect(now, sawtoothPeriod)
		}
	}
	c.reports = min(c.reports+1, meanReports)
	c.mean += late / c.reports
	c.spread += (max(late, -late) - c.spread) / c.reports
}

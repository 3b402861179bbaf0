package congestion

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A machine that pauses can pass for a wait behind a download. But a download drops packets only while its queue is full.
// So steady losses among packets that have not waited rule it out: the line has a limit of its own, which a search must find.
const (
	// That takes falseAlarmLosses more of them than half of heavyLoss, over at least falseAlarmSpan.
	falseAlarmLosses = 6
	falseAlarmSpan   = 400 * time.Millisecond
)

// falseAlarm is a CUSUM test of cross traffic. Losses among packets that have waited speak for it.
type falseAlarm struct {
	losses float64
	since  mono.Time // when losses left zero
}

// onFalseAlarm rules out cross traffic that the reports do not bear out.
func (e *Estimator) onFalseAlarm(now mono.Time, report report) {
	r, lost := &e.falseAlarm, float64(max(0, report.lost))
	if !e.HasCrossTraffic() {
		r.losses = 0
		return
	}
	if r.losses == 0 {
		r.since = now
	}
	excused := heavyLoss / 2 * (lost + float64(report.arrived))
	if report.fastest.delay-e.baseline.delay >= leastWait+e.delayNoise()/2 {
		lost = -lost
	}
	r.losses = min(max(0, r.losses+lost-excused), 2*falseAlarmLosses)
	if r.losses >= falseAlarmLosses && now.Sub(r.since) >= falseAlarmSpan {
		e.ruleOut(now)
	}
}

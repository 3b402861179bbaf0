package congestion

import "trunkline/internal/sys/mono"

// wideRate is a load that would fill a link's queue for seconds while a survey holds it back.
const wideRate = 8 * holdRate

// Wide reports whether the link carries wideRate or more, and has shown no limit.
func (e *Estimator) Wide() bool {
	return e.capacity == 0 && !e.survey.holding && e.demand.Used >= wideRate
}

// Inherit takes the place of Survey, for a link that follows a Wide one on the same path. It sends
// no train, and no doubt paces it until its load has had checkGap to come back.
func (e *Estimator) Inherit(now mono.Time) {
	if !e.survey.wary {
		e.Survey()
		e.survey, e.check = survey{wary: true}, check{at: now}
	}
}

package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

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
		e.survey, e.check = survey{wary: true, inheritedAt: now}, check{at: now}
	}
}

// The replays that open a link come on top of its load, and all that is known of the path is that it carried that load.
const (
	takeoverSpan = 2 * time.Second
	takeoverRoom = 1.1
)

// takeoverRate is the pace of a link that has just taken a load over, or else units.Unlimited.
func (e *Estimator) takeoverRate() units.Rate {
	if at := e.survey.inheritedAt; at == 0 || e.updated.Sub(at) > takeoverSpan {
		return units.Unlimited
	}
	return max(wideRate, e.demand.Used.Times(takeoverRoom))
}

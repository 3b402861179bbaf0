package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// wideRate is a load that would fill a link's queue for seconds while a survey holds it back.
	wideRate = 8 * holdRate
	// After a fault, replays come on top of such a load, all at once. So it is paced at the rate that the link has
	// proved, or at wideRoom times the load if that is more. A late driver may catch up by half of wideQueue.
	wideRoom  = 1.25
	wideQueue = 40 * millisecond
	// The load that counts for that grows by loadGrowth a second at most, since a fault inflates it for a moment.
	loadGrowth = 0.25
)

// Wide reports whether the link has been surveyed, and has shown no limit.
func (e *Estimator) Wide() bool {
	return e.capacity == 0 && !e.survey.holding && e.survey.wary
}

// Inherit takes the place of Survey, for a link that follows a Wide one on the same path. It takes
// the load at once, and no doubt paces it until that has had checkGap to come back.
func (e *Estimator) Inherit(now mono.Time) {
	if !e.survey.wary {
		e.Survey()
		e.survey, e.check = survey{wary: true}, check{at: now}
	}
}

// followLoad takes the load of the latest allocation.
func (s *survey) followLoad(now mono.Time, used units.Rate) {
	most := max(s.load, s.proved.Times(1/wideRoom)).Times(1 + loadGrowth*min(max(0, now.Sub(s.loadAt)), time.Second).Seconds())
	s.load, s.loadAt, s.loaded = min(used, most), now, s.loaded || used >= wideRate
}

// pacesWide reports whether a link that has shown no limit has carried wideRate, and has proved a rate.
func (e *Estimator) pacesWide() bool {
	return e.capacity == 0 && e.survey.loaded && e.survey.proved != 0
}

// widePace is the pace of such a link, or else units.Unlimited.
func (e *Estimator) widePace() units.Rate {
	if !e.pacesWide() {
		return units.Unlimited
	}
	return max(e.survey.proved, e.survey.load.Times(wideRoom))
}

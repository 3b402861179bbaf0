package congestion

import (
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// readProbe raises the estimate to what the latest train has proved, once it has been reported.
func (e *Estimator) readProbe(now mono.Time) {
	p := &e.prober
	if p.last == 0 || p.handed < p.packets || p.unsent > 0 || e.history.newest < p.last {
		return
	}
	last := p.last
	if p.last = 0; p.head > 0 {
		if p.first >= e.history.oldest {
			e.readBucketTrain(now, p.first, last)
		}
		return
	}
	train := e.history.train(p.first, last, e.baseline.sample, e.settledRate())
	e.crowd.observeTrain(now, &train, e.capacity)
	e.noteQueue(train)
	if p.surveys {
		e.readSurveyTrain(now, train)
		return
	}
	if train.length < leastProof && !train.dropped {
		train.proved = 0
	}
	if train.unheard && train.proved < e.capacity.Times(badNews) {
		p.spoilt = true
		return
	}
	p.jittered = !train.even && 3*train.steps < 2*train.length && train.proved < e.capacity.Times(goodNews)
	e.readBadNews(now, &train)
	if train.dropped && train.length > 0 && train.waited < shallowQueue && train.proved < 2*e.capacity {
		e.takeForBucket(e.history.newest)
		return
	}
	if train.proved > e.capacity.Times(goodNews) {
		p.soonAt, e.raisedAt = now, p.first
	} else if train.holes > 0 && train.waited < shallowQueue { // random loss
		p.spoilt = true
	}
	e.capacity = max(e.capacity, train.proved)
	if train.proved >= max(releaseFactor*e.demand.Full, releaseRate) && !train.cutOff && (!train.spaced || !e.survey.wary) {
		e.capacity, e.drain, e.survey.proved = 0, 0, train.proved
	}
}

// readBadNews looks in a train for signs that the estimate is too high.
func (e *Estimator) readBadNews(now mono.Time, train *trainResult) {
	rate := max(train.proved, train.slope)
	if !train.cutOff { // then it is long enough that jitter hardly lowers the bound
		rate = (rate + train.proved) / 2
	}
	// A few packets give a rough rate, which counts only if it is far off.
	overflowed := train.dropped && train.waited >= shallowQueue && (train.length >= fewSteps || rate < e.capacity/2)
	if (train.spaced || overflowed) && rate < e.capacity.Times(badNews) {
		e.doubt(now, rate, 0)
	}
}

// trainWindow measures the latest train from its first arrival, and all that has arrived since.
func (e *Estimator) trainWindow() window {
	start := max(e.prober.first, e.history.oldest)
	for start < e.history.newest && e.history.at(start).fate != arrived {
		start++
	}
	return e.history.measure(start, situation{pacing: units.Unlimited})
}

// noteQueue learns from a train how long a wait the link allows.
func (e *Estimator) noteQueue(train trainResult) {
	if train.dropped {
		e.holds, e.bursts.longest = 0, 0
	}
	e.holds = max(e.holds, train.waited)
}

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
	train := e.history.train(p.first, p.last, e.baseline.sample, p.gap == 0, e.settledRate())
	p.last = 0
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
	e.readBadNews(now, &train)
	if p.gap > 0 {
		p.spreadNext = train.waited < shallowQueue && train.holes >= overflowHoles && train.proved < e.capacity.Times(passedFreely)
	} else if train.cutOff && train.waited < shallowQueue && train.proved < spreadFactor*e.capacity {
		p.spreadNext = true
		return
	}
	if train.proved > e.capacity.Times(goodNews) {
		p.soonAt, e.raisedAt = now, p.first
	} else if train.holes > 0 && train.waited < shallowQueue && !p.spreadNext { // random loss
		p.spoilt = true
	}
	e.capacity = max(e.capacity, train.proved)
	if train.proved >= max(releaseFactor*e.demand.Full, releaseRate) && !train.cutOff {
		e.capacity, e.drain = 0, 0
	}
}

// readBadNews looks in a train for signs that the estimate is too high.
func (e *Estimator) readBadNews(now mono.Time, train *trainResult) {
	rate := max(train.proved, train.slope)
	if !train.cutOff { // then it is long enough that jitter hardly lowers the bound
		rate = (rate + train.proved) / 2
	}
	// A few packets give a rough rate, which counts only if it is far off.
	overflowed := e.prober.gap == 0 && train.dropped && train.waited >= shallowQueue && (train.length >= fewSteps || rate < e.capacity/2)
	flooded := e.prober.gap > 0 && train.holes >= overflowHoles
	if (train.spaced || overflowed || flooded) && rate < e.capacity.Times(badNews) {
		e.doubt(now, rate, 0)
	}
	if train.overflowed != 0 {
		// The link was busy all through it, so this is its capacity and not only a bound.
		rate := train.overflowed.Times(1 / (1 - min(e.calmLoss, heavyLoss)))
		train.proved = min(train.proved, rate)
		e.capacity = min(e.capacity, max(rate, e.capacity.Times(badNews)))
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
	if train.dropped || e.prober.gap > 0 && train.holes >= overflowHoles && train.waited < shallowQueue {
		e.holds, e.bursts.longest = 0, 0
	}
	e.holds = max(e.holds, train.waited)
}

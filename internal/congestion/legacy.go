package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Legacy is what a link knows of its path. The next one could not measure that beside it, or under its load.
type Legacy struct {
	Measured bool
	Capacity units.Rate
	Open     bool          // the path has shown no limit, and Capacity is only what it has proved
	Queue    time.Duration // the longest wait that the path is known to allow
}

// Legacy returns what e has found.
func (e *Estimator) Legacy() Legacy {
	legacy := Legacy{Measured: e.survey.wary && !e.survey.holding, Capacity: e.capacity, Queue: e.holds.duration()}
	if e.capacity == 0 {
		legacy.Capacity, legacy.Open = e.survey.proved, true
	}
	return legacy
}

// Limit is a Legacy for a link that may end without warning, or zero if the next had better measure afresh.
// A capacity is a little low, and stays as it was last told while that is near enough, so that it seldom changes.
func (e *Estimator) Limit(told Legacy) Legacy {
	const low, near = 0.95, 1.15
	switch {
	case e.Wide() && e.survey.proved != 0:
		return Legacy{Measured: true, Capacity: e.survey.proved, Open: true}
	case e.capacity == 0:
		return Legacy{}
	}
	limit := Legacy{Measured: true, Capacity: told.Capacity}
	if e.capacity < told.Capacity || e.capacity > told.Capacity.Times(near) {
		limit.Capacity = e.capacity.Times(low)
	}
	if e.holds >= shallowQueue {
		limit.Queue = shallowQueue.duration()
	}
	return limit
}

// Succeed takes the place of Survey, for a link that follows one which has Measured the same path.
func (e *Estimator) Succeed(now mono.Time, legacy Legacy) {
	if e.Inherit(now); legacy.Open || legacy.Capacity == 0 {
		e.survey.proved, e.survey.loaded, e.survey.loadAt = legacy.Capacity, true, now
		return
	}
	e.capacity, e.holds, e.changedAt = legacy.Capacity, microsOf(legacy.Queue), e.history.next
	if e.prober.restart(now); e.holds < shallowQueue { // it may be a policer, with any number of tokens
		e.bucket = openBucket(now, e.capacity, e.capacity.Bytes(trainTime))
		e.bucket.room = maxBucket
	}
}

package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// InheritedEstimate is what a link knows of its path. The next one could not measure that beside it, or under its load.
type InheritedEstimate struct {
	Measured bool
	Capacity units.Rate
	Open     bool          // the path has shown no limit, and Capacity is only what it has proved
	Queue    time.Duration // the longest wait that the path is known to allow
}

func (e *TrunkEstimator) measured() bool {
	return e.vital && e.search.cause != unmeasured
}

// Wide reports whether the link has been surveyed, and has shown no limit.
func (e *TrunkEstimator) Wide() bool { return e.capacity == 0 && e.measured() }

// InheritedEstimate returns what e has found.
func (e *TrunkEstimator) InheritedEstimate() InheritedEstimate {
	inherited := InheritedEstimate{Measured: e.measured(), Capacity: e.capacity, Queue: e.holds.duration()}
	if e.capacity == 0 {
		inherited.Capacity, inherited.Open = e.proved, true
	}
	return inherited
}

// Limit is an InheritedEstimate for a link that may end without warning, or zero if the next had better measure afresh.
// A capacity is a little low, and stays as it was last told while that is near enough, so that it seldom changes.
func (e *TrunkEstimator) Limit(told InheritedEstimate) InheritedEstimate {
	switch {
	case e.Wide() && e.proved != 0:
		return InheritedEstimate{Measured: true, Capacity: e.proved, Open: true}
	case e.capacity == 0:
		return InheritedEstimate{}
	}
	limit := InheritedEstimate{Measured: true, Capacity: told.Capacity}
	if e.capacity < told.Capacity || e.capacity.Times(apart) > told.Capacity {
		limit.Capacity = e.capacity.Times(keepShare)
	}
	if e.holds >= shallowQueue {
		limit.Queue = shallowQueue.duration()
	}
	return limit
}

// Inherit takes the place of ProbeAtStartup, for a link that follows a Wide one on the same path. It takes
// the load at once, and no doubt paces it until that has had time to come back.
func (e *TrunkEstimator) Inherit(now mono.Time) {
	if !e.vital {
		e.ProbeAtStartup()
		e.search, e.prober, e.basesUntil = search{at: now, gap: 2 * searchGap}, prober{}, 0
	}
}

// Succeed takes the place of ProbeAtStartup, for a link that follows one which has Measured the same path.
func (e *TrunkEstimator) Succeed(now mono.Time, inherited InheritedEstimate) {
	e.Inherit(now)
	if inherited.Open || inherited.Capacity == 0 {
		e.proved, e.loadAt = inherited.Capacity, now
		return
	}
	e.capacity, e.holds, e.prober = inherited.Capacity, microsOf(inherited.Queue), prober{dueAt: now.Add(leastProbeGap)}
	if e.holds < shallowQueue { // it may be a policer, with any number of tokens
		e.bucket = bucket{known: true, depth: e.capacity.Bytes(trainTime)}
	}
}

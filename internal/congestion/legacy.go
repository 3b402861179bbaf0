package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Legacy is what a link that is being replaced knows of its path. The next one could not measure that beside it.
type Legacy struct {
	Measured bool
	Capacity units.Rate    // zero when unconstrained
	Queue    time.Duration // the longest wait that the path is known to allow
}

// Legacy returns what e has found.
func (e *Estimator) Legacy() Legacy {
	return Legacy{Measured: e.survey.wary && !e.survey.holding, Capacity: e.capacity, Queue: e.holds.duration()}
}

// Succeed takes the place of Survey, for a link that follows one which has Measured the same path.
func (e *Estimator) Succeed(now mono.Time, legacy Legacy) {
	e.Inherit(now)
	if e.survey.inheritedAt = 0; legacy.Capacity != 0 { // no replays come with a handover
		e.capacity, e.holds, e.changedAt = legacy.Capacity, microsOf(legacy.Queue), e.history.next
		if e.prober.restart(now); e.holds < shallowQueue { // it may be a policer, with any number of tokens
			e.bucket = bucket{rate: e.capacity, room: maxBucket, depth: e.capacity.Bytes(trainTime), at: microsOf(time.Duration(now))}
		}
	}
}

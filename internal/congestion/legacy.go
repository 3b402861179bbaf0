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
	if e.Inherit(now); legacy.Capacity != 0 {
		e.capacity, e.holds, e.changedAt = legacy.Capacity, microsOf(legacy.Queue), e.history.next
		e.prober.restart(now)
	}
}

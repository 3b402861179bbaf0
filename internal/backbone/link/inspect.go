package link

import (
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// Inspect returns what a trunk's link has measured.
func (l *Link) Inspect(now mono.Time) inspect.Way {
	return inspect.Way{
		Rate: int64(l.estimator.SendRate(now)), Capacity: int64(l.estimator.Budget().Limit()),
		Loss: l.estimator.Loss(), RTT: float64(l.RTT()) / float64(time.Millisecond),
	}
}

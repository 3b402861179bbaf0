package subscribe

import (
	"time"

	"trunkline/internal/sys/mono"
)

// skewSpan is the least time for which a skew is remembered. A resting last mile is measured again within that.
const skewSpan = 3 * restCycle

// skew is how much later than their recorded time packets have lately left. A Poll reads no clock, and its thread can lose its core.
type skew struct {
	latest, before time.Duration
	turnAt         mono.Time
}

func (k *skew) most() time.Duration { return max(k.latest, k.before) }

// Left says that the packets of a Poll at an instant have left by now.
func (s *Scheduler) Left(polledAt, now mono.Time) {
	k := &s.skew
	if now >= k.turnAt {
		*k = skew{before: k.latest, turnAt: now.Add(skewSpan)}
	}
	k.latest = max(k.latest, now.Sub(polledAt))
}

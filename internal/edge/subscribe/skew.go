package subscribe

import (
	"time"

	"trunkline/internal/sys/mono"
)

// skewSpan covers a round trip and the wait for a report.
const skewSpan = 500 * time.Millisecond

// skew is how much later than their recorded time a client's packets have lately left. A Poll reads no clock, and its thread can lose its core.
type skew struct {
	latest, before time.Duration // the most in each skewSpan
	turnAt         mono.Time
}

func (k *skew) most() time.Duration { return max(k.latest, k.before) }

// Left says that the packets of the last Poll, which was at an instant, have left by now.
func (s *Scheduler) Left(polledAt, now mono.Time) {
	for _, place := range s.flushed {
		k := &s.skews[place]
		if now >= k.turnAt {
			*k = skew{before: k.latest, turnAt: now.Add(skewSpan)}
		}
		k.latest = max(k.latest, now.Sub(polledAt))
	}
}

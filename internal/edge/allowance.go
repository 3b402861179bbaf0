package edge

import (
	"time"

	"trunkline/internal/sys/mono"
)

// allowance is a token bucket that counts in time: it holds the instant by which all that was
// spent will have been earned back. The zero value is full.
type allowance mono.Time

// take spends cost, unless that would leave more than depth unearned.
func (a *allowance) take(now mono.Time, cost, depth time.Duration) bool {
	earnedAt := max(mono.Time(*a), now).Add(cost)
	if earnedAt.Sub(now) > depth {
		return false
	}
	*a = allowance(earnedAt)
	return true
}

package clientcore

import (
	"time"

	"trunkline/internal/sys/mono"
)

// When one home after another goes silent, the cluster is more likely overloaded than failing, and
// every move adds a handshake to its load. So each such loss is a strike, and beyond freeStrikes
// each doubles how much longer the client bears with a silent home or a slow Hello.
const (
	freeStrikes  = 2
	leastBackoff = 400 * time.Millisecond
	mostStrikes  = freeStrikes + 4
	// strikeLife is how long it takes to forgive one strike.
	strikeLife = 6 * time.Second
)

// backoff holds the instant by which all strikes will be forgiven.
type backoff struct{ clearAt mono.Time }

func (b *backoff) strike(now mono.Time) {
	b.clearAt = min(max(b.clearAt, now).Add(strikeLife), now.Add(mostStrikes*strikeLife))
}

// extra is the time to add to a wait.
func (b *backoff) extra(now mono.Time) time.Duration {
	strikes := int((b.clearAt.Sub(now) + strikeLife - 1) / strikeLife)
	if strikes <= freeStrikes {
		return 0
	}
	return leastBackoff << (strikes - freeStrikes - 1)
}

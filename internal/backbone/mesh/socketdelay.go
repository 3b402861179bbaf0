package mesh

import (
	"cmp"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// socketDelay follows how long packets lie in the link socket. A gateway that has no CPU even to forward them keeps
// its links, and no round trip shows the wait. Only the relay itself can tell, so it has trees go round its trunks.
type socketDelay struct {
	longest time.Duration // in this turn; zero if it has read nothing
	since   mono.Time     // every turn has found packets that had waited for over longestQueue, or zero
	until   mono.Time
}

// lasting ends a turn, and reports whether the relay has fallen behind. Without the traffic it catches up at once,
// so the answer stands for as long as it is short of CPU.
func (a *socketDelay) lasting(now mono.Time, halts bool) bool {
	if a.longest > longestQueue {
		a.since = cmp.Or(a.since, now)
	} else if a.longest > 0 {
		a.since = 0
	}
	behind := a.longest > longestQueue && now.Sub(a.since) >= link.Lease || halts && now < a.until
	if behind {
		a.until = now.Add(steadyAfter)
	}
	a.longest = 0
	return behind
}

package subscribe

import "trunkline/internal/sys/mono"

// Clog says that the client's link loses nothing but has a backlog, as TCP does. Frames that have been
// begun are finished, and nothing else is sent. It may be called from the Link.
func (sub *Subscriber) Clog() { sub.clogged = true }

// Unclog undoes Clog. Each slot goes on from where it was if the cache still has that, or else from a keyframe.
func (sub *Subscriber) Unclog(now mono.Time) {
	if sub.clogged {
		sub.clogged = false
		sub.wake(now)
	}
}

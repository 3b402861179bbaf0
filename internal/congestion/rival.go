package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// rivalRoom is by how much the pace exceeds the base layers, when they need over half of a shared link.
const rivalRoom = 1.25

// rivalLinger is how long another sender takes to stop, once it has no reason to go on.
const rivalLinger = 500 * time.Millisecond

// SetRival says whether another sender may be using the link. A train proves the whole capacity to each
// of them, so on a link that is thin, or not measured yet, each sends only base layers and at half the pace.
func (e *Estimator) SetRival(now mono.Time, rival bool) {
	if rival {
		e.rivalUntil = now.Add(rivalLinger)
	} else if now >= e.rivalUntil {
		e.rivalUntil = 0
	}
}

func (e *Estimator) shared() bool { return e.rivalUntil != 0 && (e.capacity != 0 || e.survey.holding) }

// ownShare is this sender's part of a pace.
func (e *Estimator) ownShare(pace units.Rate) units.Rate {
	if !e.shared() {
		return pace
	}
	return min(pace, max(pace/2, e.demand.Used.Times(rivalRoom)))
}

package link

import (
	"cmp"

	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
)

const (
	// Layers start within capRaise of a cap, and stay within capKeep. The rest is for keyframes, repair and control.
	capKeep, capRaise = 0.92, 0.87
	// The estimator's figure for random loss is slow, but rises by leastRise at least while loss is heavy.
	leastRise = 0.002
)

// room is what routes need of a trunk's link.
type room struct {
	idle           bool       // see SetIdle
	cap            units.Rate // the operator's, or zero
	lost, reported int        // since TakeLoss
	random         float64    // the estimator's figure then
	next           uint16     // the first counter that has not been reported
}

// count takes a packet's fate, unless it has been reported before.
func (r *room) count(counter uint16, lost bool) {
	if back := r.next - counter; back > 0 && back <= replayWindow {
		return
	}
	r.next, r.reported = counter+1, r.reported+1
	if lost {
		r.lost++
	}
}

// SetCap limits what a trunk's link sends. Zero is no limit.
func (l *Link) SetCap(limit units.Rate) {
	if limit != l.room.cap {
		l.room.cap, l.budgetNew = limit, true
		l.setPace()
	}
}

// TakeLoss returns the share that a trunk has lost of the packets since it last did, once there are so many. What
// a full queue or a probe has lost hardly counts.
func (l *Link) TakeLoss(least int) (share float64, ok bool) {
	if l.room.reported < least {
		return 0, false
	}
	share, random := float64(l.room.lost)/float64(l.room.reported), l.estimator.Loss()
	if random < l.room.random+leastRise {
		share = min(share, random)
	}
	l.room.random = random
	l.room.lost, l.room.reported = 0, 0
	return share, true
}

// Room is the payload within which a trunk starts new layers, or zero if it has shown no limit.
func (l *Link) Room() units.Rate {
	if budget := l.budget(); budget.Limit() != 0 {
		return budget.Raise.Times(1 / l.overhead())
	}
	return 0
}

// overhead turns a rate of payload into one on the wire.
func (l *Link) overhead() float64 { return 1 + headerShare + l.guard.strength()*leanShare }

// budget is the estimator's, within the cap.
func (l *Link) budget() congestion.Budget {
	budget := l.estimator.Budget()
	if l.capped() {
		budget.Keep, budget.Raise = min(budget.Keep, l.room.cap.Times(capKeep)), l.room.cap.Times(capRaise)
	}
	return budget
}

func (l *Link) capped() bool {
	return l.room.cap != 0 && l.room.cap.Times(capRaise) <= l.estimator.Budget().Raise
}

// sought is the demand that the estimator is to find room for. Beyond a cap, more would be of no use.
func (l *Link) sought(demand congestion.Demand, away units.Rate) congestion.Demand {
	switch {
	case l.capped():
		demand.Next, demand.ShedBase = 0, false
	case away > 0:
		demand.Full += away
		demand.Next = cmp.Or(demand.Next, demand.Full)
	}
	return demand
}

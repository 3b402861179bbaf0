package sharedlink

import (
	"math"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// The load stays within keepShare of the rate, and is raised to raiseShare.
	keepShare  = 0.96
	raiseShare = 0.9
	// A picture that starts costs all its viewers a keyframe, so the level rises once in raiseGap at most, by leastRaise of the rate.
	raiseGap   = 2 * time.Second
	leastRaise = 0.02
	// usualOverhead is one voice.
	usualOverhead = 64 * units.Kbps
)

// allocator fits rungs into a line's rate.
type allocator struct {
	demand  Ladder // of the mean viewer, lately
	viewers int
	movedAt mono.Time // the level last changed
	steady  mono.Time // from when what is sent belongs to the level
}

func (a *allocator) follow(u *Usage) {
	over := units.Rate(meanTicks / 2)
	if a.demand == (Ladder{}) {
		over = 1
	}
	for priority, rate := range u.Demand {
		a.demand[priority] = (a.demand[priority]*(over-1) + rate/units.Rate(u.Viewers)) / over
	}
}

func (a *allocator) loadAt(level float64, overhead units.Rate, viewers int) units.Rate {
	load := overhead
	for priority, rate := range a.demand {
		load += rate.Times(min(max(level-float64(priority), 0), 1))
	}
	return load * units.Rate(viewers)
}

// levelFor is the highest whose load is within a rate. The last rung goes to a whole number of viewers.
func (a *allocator) levelFor(rate, overhead units.Rate, viewers int) float64 {
	left := max(0, rate/units.Rate(viewers)-overhead)
	for priority, cost := range a.demand {
		if cost > left {
			return float64(priority) + math.Floor(float64(viewers)*float64(left)/float64(cost))/float64(viewers)
		}
		left -= cost
	}
	return Levels
}

// allocate sets the level and the load.
func (a *allocator) allocate(now mono.Time, d *decision, u *Usage) {
	if a.steady != 0 && now >= a.steady && d.pace == d.rate {
		beyond := (min(u.Sent, d.rate.Times(1/raiseShare)) - a.loadAt(d.level, d.overhead, u.Viewers)) / units.Rate(u.Viewers)
		d.overhead = max(d.overhead+beyond/(2*meanTicks), usualOverhead/8)
	}
	keep, raise := a.levelFor(d.rate.Times(keepShare), d.overhead, u.Viewers), a.levelFor(d.rate.Times(raiseShare), d.overhead, u.Viewers)
	if keep >= 1 { // no stage waits for a margin
		raise = max(raise, 1)
	}
	before := a.loadAt(d.level, d.overhead, u.Viewers)
	if a.steady != 0 && before < a.loadAt(BaseLevels, d.overhead, u.Viewers) { // withheld base layers wait for keyframes, and no higher one may pass them
		raise = min(raise, BaseLevels)
	}
	fewer := u.Viewers < a.viewers && 2*u.Viewers > a.viewers // as when a dead relay's are no longer counted twice
	if d.level > keep {
		d.level, a.movedAt = keep, now
	} else if d.level < raise && now.Sub(a.movedAt) >= raiseGap && (before < d.rate.Times(raiseShare-leastRaise) || int(raise) > int(d.level)) {
		d.level, a.movedAt = raise, now
	} else if all := a.loadAt(BaseLevels, d.overhead, u.Viewers); before < all && (all < d.rate/2 || fewer && keep >= BaseLevels) { // or most viewers have left
		d.level, a.movedAt = BaseLevels, now
	}
	a.viewers = u.Viewers
	d.load = a.loadAt(d.level, d.overhead, u.Viewers)
	if a.steady == 0 || min(before, d.load) < max(before, d.load).Times(raiseShare) { // many slots wait for keyframes
		a.steady = now.Add(raiseGap)
	}
}

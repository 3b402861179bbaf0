package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// waitingSpan holds most of the time between two changes of speaker.
	waitingSpan = 1500 * time.Millisecond
	// A relay is crowded once it waits for over crowdedWaiting of the time, until that has been under roomyWaiting for roomyFor.
	crowdedWaiting, roomyWaiting = 0.3, 0.15
	roomyFor                     = 3 * time.Second
	// Under spareWaiting there is a core for more work.
	spareWaiting = 0.2
	// Over shutWaiting, and for shutFor after, one more attendee would be at the cost of the others.
	shutWaiting = 0.6
	shutFor     = 2 * time.Second
)

// crowding follows how much of the time the loops wait for a core.
type crowding struct {
	waiting                 float64 // a mean over about waitingSpan
	crowdedUntil, shutUntil mono.Time
	need                    float64 // the most cores that it has needed while crowded
	hasCut                  bool    // it has given layers up since it became crowded
	full                    bool    // it has given medium layers up since it last sent all
}

// follow is told the share. While layers are given up, short waits do not show that the machine has room for them.
func (c *crowding) follow(s span, waiting, need float64, share Share) {
	now, cut := s.to.at, share.Step() > Delay
	c.full = c.full && cut || share.Step() > HighLayer
	c.waiting += min(1, s.length().Seconds()/waitingSpan.Seconds()) * (waiting - c.waiting)
	if c.waiting > crowdedWaiting || (c.waiting > roomyWaiting || cut) && s.from.at < c.crowdedUntil {
		c.crowdedUntil = now.Add(roomyFor)
	}
	c.need, c.hasCut = max(c.need, need), c.hasCut || cut
	if now >= c.crowdedUntil {
		c.need, c.hasCut = 0, false
	}
	if c.waiting > shutWaiting {
		c.shutUntil = now.Add(shutFor)
	}
}

// waitingIn is the share of a span in which a loop waited for a core. Time awake without CPU also holds stops, and
// time on the run queue also holds the waits of threads that have nothing to do, so it is the lesser.
func waitingIn(s span, sample Sample) float64 {
	loops := float64(max(sample.Loops, 1))
	return max(0, min(sample.Awake-s.to.coresSince(s.from)/loops, sample.Queued.Seconds()/s.length().Seconds()/loops))
}

// Crowded reports whether the relay has lately waited much for a core.
func (g *Governor) Crowded() bool { return g.span.to.at < g.crowding.crowdedUntil }

// NearItsLimit reports whether a crowded relay has had to give layers up, though it may have taken them back.
func (g *Governor) NearItsLimit() bool { return g.crowding.hasCut }

// CrowdedNeed is how many cores a crowded relay has a use for, or zero if it is not crowded.
func (g *Governor) CrowdedNeed() float64 { return g.crowding.need }

// HasCore reports whether the machine would run one more loop at once.
func (g *Governor) HasCore() bool { return g.crowding.waiting < spareWaiting && !g.Crowded() }

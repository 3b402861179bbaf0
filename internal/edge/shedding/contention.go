package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// waitingSpan holds most of the time between two changes of speaker.
	waitingSpan = 1500 * time.Millisecond
	// A relay is contended once it waits for over contendedWaiting of the time, until that has been under roomyWaiting for roomyFor.
	contendedWaiting, roomyWaiting = 0.3, 0.15
	roomyFor                       = 3 * time.Second
	// Over queueWaiting its work is at the cost of others'. What it does about that shortens its waits, so this holds for queueFor.
	queueWaiting = 0.08
	queueFor     = 10 * time.Second
	// Under spareWaiting there is a core for more work.
	spareWaiting = 0.2
	// Over shutWaiting, and for shutFor after, one more attendee would be at the cost of the others.
	shutWaiting = 0.6
	shutFor     = 2 * time.Second
)

// contention follows how much of the time the loops wait for a core.
type contention struct {
	waiting                   float64 // a mean over about waitingSpan
	contendedUntil, shutUntil mono.Time
	queuesUntil, crowdedUntil mono.Time
	need                      float64 // the most cores that it has needed while contended
	hasCut                    bool    // it has given layers up since it became contended
	full                      bool    // it has given medium layers up since it last sent all
}

// follow is told the share. While layers are given up, short waits do not show that the machine has room for them.
func (c *contention) follow(s span, waiting, need float64, share Share) {
	now, cut := s.to.at, share.Step() > Delay
	c.full = c.full && cut || share.Step() > HighLayer
	c.waiting += min(1, s.length().Seconds()/waitingSpan.Seconds()) * (waiting - c.waiting)
	if c.waiting > contendedWaiting || (c.waiting > roomyWaiting || cut) && s.from.at < c.contendedUntil {
		c.contendedUntil = now.Add(roomyFor)
	}
	c.need, c.hasCut = max(c.need, need), c.hasCut || cut
	if now >= c.contendedUntil {
		c.need, c.hasCut = 0, false
	}
	if c.waiting > queueWaiting {
		c.queuesUntil = now.Add(queueFor)
	}
	if c.waiting > spareWaiting {
		c.crowdedUntil = now.Add(queueFor)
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

// Contended reports whether the relay has lately waited much for a core.
func (g *Governor) Contended() bool { return g.span.to.at < g.contention.contendedUntil }

// Queues reports whether the relay has lately waited for a core more than now and then.
func (g *Governor) Queues() bool { return g.span.to.at < g.contention.queuesUntil || g.Contended() }

// Crowded reports whether the machine has lately had no core to spare.
func (g *Governor) Crowded() bool { return g.span.to.at < g.contention.crowdedUntil || g.Contended() }

// NearItsLimit reports whether a contended relay has had to give layers up, though it may have taken them back.
func (g *Governor) NearItsLimit() bool { return g.contention.hasCut }

// ContendedNeed is how many cores a contended relay has a use for, or zero if it is not contended.
func (g *Governor) ContendedNeed() float64 { return g.contention.need }

// HasCore reports whether the machine would run one more loop at once.
func (g *Governor) HasCore() bool { return g.contention.waiting < spareWaiting && !g.Contended() }

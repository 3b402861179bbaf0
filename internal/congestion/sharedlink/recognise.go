package sharedlink

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// Fewer than leastViewers cannot be told from as many bad lines.
	leastViewers = 3
	// A line is tested at testShare of what it has delivered. It is shared if, within testSpan, packets that
	// would have had testLosses have a quarter of that.
	testShare  = 0.9
	testSpan   = 1500 * time.Millisecond
	testLosses = 60
	// Separate lines are left alone for separateSpan, unless they come to lose heavyLoss more.
	separateSpan = 10 * time.Minute
)

// watch starts a test.
func (c *controller) watch(now mono.Time, u *Usage) {
	c.signs, c.spaced, c.loss = Signs{}, c.spaced+(u.Signs.spacedLoss()-c.spaced)/3, c.loss+(u.Signs.loss()-c.loss)/(meanTicks/2)
	if c.state == Separate && (now.Sub(c.since) > separateSpan || c.loss > c.before+heavyLoss) {
		c.state = Open
	}
	c.waits += (u.Signs.waited() - c.waits) / 3
	switch width := max(u.Pairs.rate(), u.Widest.Times(widestShare)); {
	case c.state != Open:
	case c.policer != 0 && u.Delivered > 2*c.policer.Times(wellOver):
		c.policer = 0
	case c.policer != 0 && u.Viewers > 1:
		c.presume(now, u)
	case c.seemsShared(now, u):
		c.before, c.waited, c.capacity = c.spaced, 0, min(max(c.delivered, u.Delivered), u.width())
		c.startTest(now, u, testShare, drainSpan/8)
	case c.queuesTogether(u, width):
		c.waited, c.capacity = c.waits, width
		c.startTest(now, u, cutShare, 0)
	}
}

// startTest rations the line to a share of its capacity, and drains a queue.
func (c *controller) startTest(now mono.Time, u *Usage, share float64, queue time.Duration) {
	c.state, c.testEnds, c.allocator, c.width = Testing, now.Add(testSpan), allocator{}, width{}
	c.follow(u)
	c.cut(now, c.capacity.Times(share), queue)
	c.level, c.overhead, c.calm, c.presumed = Levels, usualOverhead, false, false
}

// seemsShared reports whether many viewers are strained, and most lose packets. Weaker signs must last longer.
// A line that pairs of packets cross at less than all the viewers get is not the one that they share.
func (c *controller) seemsShared(now mono.Time, u *Usage) bool {
	lasted := now.Sub(c.since)
	switch {
	case !u.Alarming() || u.Strained < leastViewers || 2*u.Signs.Lossy <= u.Viewers:
		return false
	case c.delivered.Bytes(u.PairTime) > u.Strained*PairBytes*3/2:
		return c.spaced > heavyLoss && (lasted >= testSpan || u.Strained >= 4*leastViewers)
	}
	return c.spaced > steadyLoss && (lasted >= testSpan/2 || u.Signs.loss() > heavyLoss)
}

// test lowers the rate until the line has shown itself to be shared, or the time is up.
func (c *controller) test(now mono.Time) {
	signs, over := c.signs, now >= c.testEnds
	others := signs.Heard >= testLosses/2 && signs.loss() > heavyLoss && signs.spacedLoss() > heavyLoss/2 // fill the line, and have yet to send less
	switch {
	case float64(signs.Spaced)*c.before < testLosses && now.Sub(c.since) < testSpan && !others:
	case signs.spacedLoss() <= c.before/4 || others:
		c.state, c.since, c.knee, c.signs = Shared, now, c.capacity.Times(1/cutShare), Signs{}
		c.usual, c.random, c.loss = 0, 0, 0
		if !others && signs.Loss > 0 { // chance takes spaced packets as often as the rest
			c.random = min(signs.loss(), signs.spacedLoss())
			c.usual = signs.lossy() * c.random / signs.loss()
		}
	case over:
		c.state, c.since, c.before, c.loss = Separate, now, min(signs.spacedLoss(), heavyLoss/2), signs.loss()
	default:
		c.cut(now, c.rate.Times(testShare), signs.wait())
	}
}

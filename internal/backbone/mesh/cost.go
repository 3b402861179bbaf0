package mesh

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// hopCost is added for each trunk, since every hop loses packets and takes some time of its own.
	hopCost = 1500 * time.Microsecond
	// A trunk that goes down twice within flapSpan costs flapCost more until it has been up that long.
	flapSpan = 10 * time.Second
	flapCost = time.Second
	// A trunk that comes back costs the same for returnSpan, since each time that it fails under a tree takes keyframes.
	returnSpan = 2400 * time.Millisecond
)

// cost is the delay that is advertised for a trunk. It follows the measured delay only in large
// steps, so that noise moves no tree.
type cost struct {
	delay           time.Duration
	lastDown, until mono.Time
}

func (c *cost) wentDown(now mono.Time) {
	if now.Sub(c.lastDown) < flapSpan {
		c.until = now.Add(flapSpan)
	}
	c.lastDown = now
}

func (c *cost) cameUp(now mono.Time) {
	if c.lastDown != 0 {
		c.until = max(c.until, now.Add(returnSpan))
	}
}

// inherit takes the figure of the trunk's present advertiser, so that a takeover changes nothing.
func (c *cost) inherit(advertised time.Duration) {
	if advertised < flapCost {
		c.delay = advertised
	}
}

// advertised takes the measured delay, or zero for none, and returns zero while it knows of none.
func (c *cost) advertised(now mono.Time, measured time.Duration) time.Duration {
	shorter := measured < c.delay-c.delay/20-time.Millisecond
	longer := measured > c.delay+c.delay/5+3*time.Millisecond
	if measured > 0 && (c.delay == 0 || shorter || longer) {
		c.delay = max(measured, time.Microsecond)
	}
	if now < c.until && c.delay > 0 {
		return c.delay + flapCost
	}
	return c.delay
}

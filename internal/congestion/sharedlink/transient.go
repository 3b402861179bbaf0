package sharedlink

import (
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Losses show a shared link only once it has overflowed. But its viewers' frames leave together, so they queue briefly
// behind each other under a fraction of its capacity, which pairs of packets give. A policer shows neither.
const (
	// A test starts when leastWaited of the bursts wait. It is passed if bursts that would have had testWaits have a third of that.
	leastWaited = 0.1
	testWaits   = 20
	// A line that carries under leastLoad of its width is in no danger, and pairs cannot measure one of over mostWidth.
	leastLoad = 0.1
	mostWidth = 500 * units.Mbps
	// A line is as wide as any one viewer's pairs show, of which the widest may be a quarter too wide.
	widestShare = 0.8
)

// queuesTogether reports whether a third of the viewers meet transient queues, and a line of a width could be carrying them all.
func (c *controller) queuesTogether(u *Usage, width units.Rate) bool {
	untested := c.waited == 0
	full := c.waits > 0.5 && u.Delivered > width.Times(testShare) // in a rush the queue soon stands, so fewer will do
	return untested && c.waits > leastWaited && u.Queuing >= 2 && (full || 3*u.Queuing >= u.Viewers) && u.Pairs.Count >= 4*leastPairs &&
		width < mostWidth && u.Delivered > width.Times(leastLoad) && u.Delivered.Times(widestShare) < width
}

// testQueues finds the line shared if its viewers no longer wait, now that they take turns.
func (c *controller) testQueues(now mono.Time) {
	switch enough := float64(c.signs.Bursts)*c.waited >= testWaits; {
	case enough && c.signs.waited() < c.waited/3:
		c.state, c.since, c.signs = Shared, now, Signs{}
		c.usual, c.random, c.loss = 0, 0, 0
	case now >= c.testEnds:
		c.state, c.since = Open, now
	case enough && c.signs.wait() != 0: // a queue from before the test must drain first
		c.cut(now, c.rate, 2*c.signs.wait())
	case enough:
		c.signs = Signs{}
	}
}

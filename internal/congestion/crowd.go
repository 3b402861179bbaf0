package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Behind a queue that a download fills, the delivered rate is only what was sent, and backing off gains nothing.
// But packets that leave together still arrive spaced by the rate of the whole line. While a queue stands
// in front of a line that is much faster than the estimate, the base layers may use lineShare of that line.
const (
	lineShare = 0.75
	lineLead  = 1.5
	// crowdMemory is longer than a download takes to fill a queue again.
	crowdMemory = 10 * time.Second
)

// crowd is what is known of a line that others use too.
type crowd struct {
	line   units.Rate
	until  mono.Time
	behind bool // the latest train waited behind other traffic
}

// measure takes a rate of the line. Jitter makes each rough, so those of one crowd that are alike are averaged.
func (c *crowd) measure(now mono.Time, rate units.Rate) {
	if now < c.until && rate > c.line/2 && rate < 2*c.line {
		rate = (rate + 2*c.line) / 3
	}
	c.line = rate
}

// observeWindow takes the rate of the bursts that have waited in a queue.
func (c *crowd) observeWindow(now mono.Time, w *window) {
	if w.queue >= standingQueue && w.together.count >= fewPairs && w.together.time >= int64(w.together.count*togetherSlack) {
		c.measure(now, w.together.rate())
		c.until = now.Add(crowdMemory)
	}
}

// observeTrain takes a train's rate. One that shows none lowers the last, since the line may have become thin.
func (c *crowd) observeTrain(now mono.Time, train *trainResult, estimate units.Rate) {
	if train.steps < leastProof {
		c.line = c.line.Times(badNews)
		return
	}
	c.measure(now, train.slope)
	// A paused process also delays a train, but it leaves it in bunches, and seldom two in a row.
	behind := train.waited-train.spread >= shallowQueue && train.slope > estimate.Times(lineLead)
	if behind && (c.behind || now < c.until || 3*train.steps >= 2*(train.length-1)) {
		c.until = now.Add(crowdMemory)
	}
	c.behind = behind
}

// mayBeCrowded reports whether the estimate is far below the line's last rate. Trains must then not wait for the queue to go.
func (e *Estimator) mayBeCrowded() bool { return e.crowd.line >= e.capacity.Times(lineLead) }

// crowdedRate is what base layers may use of a line that others fill, or zero.
func (e *Estimator) crowdedRate() units.Rate {
	if e.capacity == 0 || e.updated >= e.crowd.until || !e.mayBeCrowded() {
		return 0
	}
	return e.crowd.line.Times(lineShare)
}

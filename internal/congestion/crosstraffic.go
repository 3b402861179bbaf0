package congestion

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A download fills a queue until it overflows, whatever we send. It shows in a least delay that climbs.
// Jitter and pauses leave the least delay alone, and a longer route raises it in one step.
const (
	// It has climbed when the least of a window, which moves on in windowParts, has risen by a stair climbStairs times.
	windowParts = 3
	stair       = 2 * millisecond
	climbStairs = 3
	// crossTrafficMemory is longer than a download takes to fill a queue again.
	crossTrafficMemory = 10 * time.Second
	// Stairs that are further apart than stairGap are the drift of a clock.
	stairGap = crossTrafficMemory / 2
	// A line that has shown a limit may have a shallow queue, which a climb of shallowClimb leaves no room for a keyframe.
	shallowClimb = 10 * millisecond
	// Few policers have a bucket of under leastBucket, and jitter seldom makes pairs muchFaster than their line.
	leastBucket = 16 << 10
	muchFaster  = 2.5
)

type crossTraffic struct {
	least     [windowParts]micros // newest first
	partAt    mono.Time
	foot, top micros // of the stairs
	stairs    int
	stairAt   mono.Time

	climbingUntil mono.Time
}

// add takes the least delay of a report, and reports whether it has climbed further.
func (c *crossTraffic) add(now mono.Time, delay, jitter, skew micros) bool {
	if c.partAt == 0 {
		c.least, c.foot, c.top = [windowParts]micros{delay, delay, delay}, delay, delay
	}
	if now.Sub(c.partAt) >= windowSpan.duration()/windowParts {
		c.least, c.partAt = [windowParts]micros{delay, c.least[0], c.least[1]}, now
	} else if delay-c.least[0] < 0 {
		c.least[0] = delay
	}
	switch rise, step := min(c.least[0]-c.top, c.least[1]-c.top, c.least[2]-c.top), stair+jitter/4; {
	case rise < -2*step || rise < 0 && c.stairs == 0:
		c.foot, c.top, c.stairs = c.top+rise, c.top+rise, 0
	case rise >= step+skew:
		if now.Sub(c.stairAt) > stairGap {
			c.foot, c.stairs = c.top, 0
		}
		c.top, c.stairs, c.stairAt = c.top+rise, c.stairs+1, now
		return c.climbed()
	}
	return false
}

// onClimb takes a stair of a delay that has climbed. It yields before the queue is full, if our own packets do not fill it.
// Jitter reaches twice its mean, and can leave the least delay that high for a window.
func (e *Estimator) onClimb(now mono.Time) {
	c, height := &e.crossTraffic, standingQueue
	c.climbingUntil = now.Add(crossTrafficMemory)
	switch {
	case e.overflow.at != 0 && now.Sub(e.overflow.at) < crossTrafficMemory && !e.demand.ShedBase: // this is the second sign
		height = 0
	case e.holds >= shallowQueue || e.capacity != 0 || e.bursts.spread:
		height = shallowClimb
	}
	if e.HasCrossTraffic() { // the download goes on
		e.suspect(now, crossTrafficMemory)
	} else if w := e.history.window(); e.queue.drain == 0 && c.top-c.foot >= height+2*e.delayNoise() && e.hasSpare(&w, w.delivered.rate()) {
		e.yield(now)
	}
}

func (c *crossTraffic) climbed() bool { return c.stairs >= climbStairs }

// Climbing reports whether the link's delay has climbed lately. Its queue may be nearly full, and drop the end of a burst.
func (e *Estimator) Climbing() bool { return e.updated < e.crossTraffic.climbingUntil }

// keepBases gives base layers their room back beside cross traffic. Others take whatever we leave, so our share of it is no capacity.
func (e *Estimator) keepBases(since int64) {
	share := e.onlyShare()
	if share {
		e.yield(e.updated)
	}
	if e.HasCrossTraffic() && e.demand.ShedBase && e.capacity != 0 && (share || e.spacing.confirmed >= since) {
		e.capacity = max(e.capacity, min(e.spacing.lineRate().Times(apart*apart), 2*e.capacity))
	}
}

// onlyShare reports whether base layers are shed for what others leave of a line. Pairs cross much faster than that, so the
// line is not thin. And it has neither taken a burst nor ruled out cross traffic, as a policer would.
func (e *Estimator) onlyShare() bool {
	pairs := e.spacing.fresh // earlier ones may be from before a squeeze
	if e.updated < e.overflow.newUntil {
		pairs = e.spacing.pairs
	}
	return e.demand.ShedBase && e.capacity != 0 && !e.HasCrossTraffic() && !e.had[ruledOut] && e.mostTaken < leastBucket &&
		e.holds < deepQueue && pairs >= 2*fewPairs && e.spacing.lineRate() > e.capacity.Times(muchFaster)
}

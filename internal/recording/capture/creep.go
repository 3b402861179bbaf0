package capture

import (
	"cmp"
	"time"

	"trunkline/internal/sys/mono"
)

// proofSpan is how long a late voice waits for its sender's next report, if those come each second.
const proofSpan = time.Second + 2*usualSpan

// creep follows lateness that rises by too little at a time for a leap. That is a queue, unless the sender's reports prove stalls.
type creep struct {
	// proven is how long the stalls are that the clock has yet to step over. It is negative if a leap has shown them first.
	proven   time.Duration
	provenAt mono.Time
	recent   arrivals      // of the last usualSpan
	excused  time.Duration // the lateness that has been taken for a queue
	first    arrival       // of those that wait, or zero
}

// note has samples wait from when their lateness has grown by leastLeap.
func (c *creep) note(a arrival) {
	c.recent = append(c.recent, a).last()
	c.excused = min(c.excused, max(c.recent.least(), 0))
	if a.late <= c.excused+leastLeap {
		c.first = arrival{}
	} else if c.first.at == 0 {
		c.first = a
	}
}

// end returns as much of what is proven as the lateness bears out, which takes usualSpan to show. What a leap watches is left to that.
// It gives up a wait that brings no proof.
func (c *creep) end(now mono.Time, l *leap) (stall pause, found bool) {
	if c.recent == nil {
		return pause{}, false
	}
	switch newest := c.recent[len(c.recent)-1]; {
	case c.proven <= 0 || newest.at.Sub(c.provenAt) < usualSpan:
	case l.watched == nil:
		stall, c.proven = pause{cmp.Or(c.first, newest).timestamp, min(c.proven, c.recent.least())}, 0
	case l.usual > steadyWithin:
		stall = pause{cmp.Or(c.first, l.watched[0]).timestamp, min(c.proven, l.usual, c.recent.least())}
		c.proven -= stall.stood
	}
	found = stall.stood > steadyWithin
	if found {
		c.first = arrival{}
	} else if c.first.at != 0 && now.Sub(c.first.at) >= proofSpan {
		c.first, c.excused = arrival{}, c.recent.least()
	}
	return stall, found
}

package congestion

import (
	"time"

	"trunkline/internal/sys/mono"
)

// A queue that fills shows in a least delay that climbs. Jitter and pauses leave the least delay alone, and a longer route raises it in one step.
const (
	// It has climbed when the least of a window, which moves on in windowParts, has risen by a stair climbStairs times.
	windowParts = 3
	stair       = 2 * millisecond
	climbStairs = 3
	// Stairs that are further apart than stairGap are the drift of a clock.
	stairGap = 5 * time.Second
)

type staircase struct {
	least     [windowParts]micros // newest first
	partAt    mono.Time
	foot, top micros
	stairs    int
	stairAt   mono.Time
}

// add takes the least delay of a report, and reports whether it has climbed further.
func (c *staircase) add(now mono.Time, delay, jitter, skew micros) bool {
	if c.partAt == 0 {
		c.least, c.foot, c.top = [windowParts]micros{delay, delay, delay}, delay, delay
	}
	if now.Sub(c.partAt) >= windowSpan.duration()/windowParts {
		c.least, c.partAt = [windowParts]micros{delay, c.least[0], c.least[1]}, now
	} else if delay-c.least[0] < 0 {
		c.least[0] = delay
	}
	switch rise, step := c.above(c.top), stair+jitter/4; {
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

// above is by how much the least of the window exceeds a delay.
func (c *staircase) above(delay micros) micros {
	return min(c.least[0]-delay, c.least[1]-delay, c.least[2]-delay)
}

func (c *staircase) climbed() bool { return c.stairs >= climbStairs }

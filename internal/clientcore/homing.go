package clientcore

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client on another region's relay dials one of its own region after one to homingSpread homingPauses,
// again and again. So a region that is back gets its clients a few at a time, with the handover of a drain.
const homingPause, homingSpread = 10 * time.Second, 4

func (c *Client) isAbroad(h *home) bool { return c.relays.learned && h.relay.Region != c.relays.region }

// planHoming follows each join. A sender stays, since its move is a gap for everybody.
// So does a client that has left its region because no media got through.
func (c *Client) planHoming(h *home, now mono.Time) {
	c.homingAt = 0
	fled := c.relays.suspects(protocol.Relay{Region: c.relays.region}, now)
	if c.isAbroad(h) && len(c.config.Tracks) == 0 && !fled {
		c.homingAt = now.Add(homingPause + time.Duration(c.random.Int64N(int64((homingSpread-1)*homingPause))))
	}
}

func (c *Client) advanceHoming(now mono.Time) {
	h := c.home
	if c.homingAt == 0 || now < c.homingAt {
		return
	}
	c.homingAt = 0
	if h != nil && h.phase != joining {
		c.planHoming(h, now)
		c.tryMove(c.relays.anyIn(c.relays.region, c.random), now)
	}
}

// isDetour reports whether a move that the client is free to make leads to a farther region.
// The region of a client's link need not be near it.
func (c *Client) isDetour(to attempt, now mono.Time) bool {
	return c.search.mode == onAdvice && c.home != nil && to.relay.Region != c.home.relay.Region && now.Sub(to.dialed) > c.home.dialTime+headStart
}

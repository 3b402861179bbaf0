package edge

import (
	"time"

	"trunkline/internal/sys/mono"
)

// DefaultTileHold is just over one frame at 30 a second, so that tiles leave with the stage.
const DefaultTileHold = 34 * time.Millisecond

// cadence is when a shard's tiles leave. A send costs far more than a packet, so they wait for company.
type cadence struct {
	usual time.Duration
	hold  time.Duration // the longest that a tile waits
	gap   time.Duration // the least time between two sends of a client's tiles

	pressed   bool
	sendWorth int
}

// SetPressed says whether the shard is short of CPU. While it is, tiles leave with every second
// frame of the stage, which is still once for each frame of a 15 fps tile, and more is padded.
func (s *Shard) SetPressed(pressed bool) {
	k := &s.cadence
	k.pressed = pressed
	if k.hold, k.gap, k.sendWorth = k.usual, 0, sendWorth; pressed {
		k.hold, k.gap, k.sendWorth = k.usual*5/2, k.usual*3/2, pressedSendWorth
	}
}

// A pressed shard measures a fast last mile for only measuredSpan of each restCycle, which saves two
// thirds of its reports. A queue or a NACK brings them all back.
const (
	restCycle     = time.Second
	measuredSpan  = restCycle / 3
	restAfterLoss = 3 * time.Second
)

func (c *Client) mayRest(now mono.Time) bool {
	phase := time.Duration(now) + time.Duration(c.place)*measuredSpan/7
	return c.shard.cadence.pressed && phase%restCycle > measuredSpan && now >= c.mile.restFrom &&
		c.mile.estimator.Fast() && c.mile.estimator.Calm(now)
}

// dueSlots returns the slots that a visit serves now: all of them, or only the stage.
func (c *Client) dueSlots(now mono.Time) []*slot {
	switch {
	case c.mile.limited || now.Sub(c.tilesAt) >= c.shard.cadence.gap:
		return c.showing
	case len(c.showing) > 0 && c.showing[0].stage:
		return c.showing[:1]
	}
	return nil
}

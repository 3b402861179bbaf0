package edge

import (
	"slices"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A policer lets a new load through on the tokens that it has saved, and then drops the end of every burst, a
// round trip before the relay can know. So while a load is new, each visit sends the tiles' base layers first, and
// no more of them than a policer with room for them has earned since the last.
const (
	// A load of newLoad times the highest so far is on trial until it has sent trialBytes beyond what
	// leastTrialRate has earned: a deep bucket, and all that leaves before its losses have raised a doubt.
	newLoad    = 1.25
	trialBytes = 448 << 10
	// The base layers may leave at trialRoom times their rate, or at leastTrialRate.
	trialRoom      = 1.8
	leastTrialRate = 700 * units.Kbps
)

type trial struct {
	load  units.Rate
	left  int       // bytes of media
	at    mono.Time // when left was last topped up
	bases allowance
}

func (t *trial) observe(now mono.Time, load units.Rate) {
	if load > t.load.Times(newLoad) {
		t.load, t.left = load, trialBytes
	} else if t.left > 0 {
		t.left = min(t.left+leastTrialRate.Bytes(now.Sub(t.at)), trialBytes)
	}
	t.at = now
}

// onTrial reports whether a last mile that has shown no limit carries both kinds of layer, and may drop the end of a burst.
// Besides a policer, a queue that a download is filling does that.
func (c *Client) onTrial() bool {
	return (c.mile.trial.left > 0 || c.mile.estimator.Climbing()) && !c.mile.limited &&
		slices.ContainsFunc(c.showing, func(s *slot) bool { return s.target != noLayer && s.target != protocol.Low }) &&
		slices.ContainsFunc(c.showing, func(s *slot) bool { return s.target == protocol.Low })
}

// sendOnTrial sends the tiles' base layers, due or not: a visit for the stage alone would take their tokens.
// It returns the other slots that are due, and whether it has held packets back.
func (c *Client) sendOnTrial(now mono.Time, due []*slot) (others []*slot, held bool) {
	var rate units.Rate
	others = c.shard.others[:0]
	for _, s := range c.showing {
		c.hasFrame(now, s)
		if s.playing == protocol.Low && !s.stage {
			rate += s.cost(protocol.Low)
		} else if slices.Contains(due, s) {
			others = append(others, s)
		}
	}
	c.shard.others, rate = others, max(rate.Times(trialRoom), leastTrialRate)
	b := &c.shard.batch
	defer b.send(now, c)
	for s := c.nextBase(now); s != nil; s = c.nextBase(now) {
		if b.hasPassed(s) {
			b.send(now, c)
		}
		for s.frame != nil {
			if !c.mile.clear(now) || !c.affordsBase(now, s, rate) {
				return others, true
			}
			c.gatherPacket(now, s, b)
		}
	}
	return others, false
}

// nextBase is the tile with a base frame to send that has waited longest, or nil.
func (c *Client) nextBase(now mono.Time) (next *slot) {
	for _, s := range c.showing {
		if !s.stage && c.hasFrame(now, s) && s.playing == protocol.Low && (next == nil || s.sentAt < next.sentAt) {
			next = s
		}
	}
	return next
}

// affordsBase spends the allowance on a slot's next packet. A connection's first pictures are not held up,
// nor the first of a stage that has become a tile.
func (c *Client) affordsBase(now mono.Time, s *slot, rate units.Rate) bool {
	if s.finishedAt == 0 || s.sentHigher || now < c.mile.rehearsal.ends {
		return true
	}
	// Late in a trial most policers have shown, so a tile is no longer held until it freezes.
	if left := c.mile.trial.left; left > 0 && left < trialBytes/3 && now.Sub(s.finishedAt)+max(frameHold, c.shard.cadence.stage) > longestGap {
		return true
	}
	cost := rate.Time(len(s.frame.Packets[s.sent].Payload))
	return c.mile.trial.bases.take(now, cost, max(cost, frameHold, c.shard.cadence.stage))
}

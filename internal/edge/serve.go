package edge

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client's own keyframe requests are granted keyAskBurst at once for each slot, and then one every
// keyAskInterval. Those who wait with it get the same keyframes, so only a lone asker is held back.
const (
	keyAskInterval = 8 * time.Second
	keyAskBurst    = 3
)

// serve sends a viewer all that is ready for it, and returns when to do so again if no frame comes first.
func (c *Client) serve(now mono.Time) mono.Time {
	c.fetchHistories()
	if now.Sub(c.shard.wakes[c.place]) > lateVisit {
		c.lateAt = now
	}
	if c.scout.source != nil {
		c.checkScout(now)
	}
	reviewed := now >= c.reviewAt
	if reviewed {
		c.review(now)
	}
	if c.clogged && !slices.ContainsFunc(c.showing, (*slot).midFrame) {
		return c.reviewAt // and it asks for no keyframe, which would burden all other viewers
	}
	if c.handover.held && c.stillHeld(now) {
		return c.reviewAt
	}
	if c.link == nil {
		c.askKeyframes(now, c.showing)
		return c.reviewAt
	}
	c.mile.resting = c.mayRest(now)
	top := c.sendOverdue(now)
	due := c.dueSlots(now)
	rest, held := due, false
	if c.onTrial() {
		rest, held = c.sendOnTrial(now, due)
	}
	c.resendOwed(now, top)
	cutShort := c.sendFrames(now, rest, top)
	c.mile.pacer.SetBacklog(cutShort && c.mile.thin())
	if now >= c.reviewAt {
		c.review(now)
	}
	if reviewed {
		c.askKeyframes(now, c.showing)
	} else {
		c.askKeyframes(now, due)
	}
	next := min(c.sendPadding(now, due), c.reviewAt.Add(reviewSlack))
	left := len(due) < len(c.showing)
	if !left && !cutShort {
		c.tilesAt = now
	}
	if held {
		next = min(next, now.Add(c.shard.cadence.hold))
	}
	// A pressed shard's tiles keep their step while the stage pauses, to have time in hand if a visit is late.
	if left || !cutShort && c.shard.cadence.pressed && len(due) > 1 {
		next = min(next, c.tilesAt.Add(c.shard.cadence.hold))
	}
	if now >= c.reportAt {
		c.sendReports(now)
	}
	if cutShort || len(c.mile.owed) > 0 {
		next = min(next, c.mile.nextClear(now))
	}
	return next
}

// sendFrames sends as much as the pacer allows of the layers up to top, and reports whether that was less than there is.
// On an open last mile the stage goes first, unless the tiles are overdue: then each slot gets a frame.
func (c *Client) sendFrames(now mono.Time, slots []*slot, top protocol.Layer) (cutShort bool) {
	b := &c.shard.batch
	if c.mile.limited || top != protocol.High {
		cutShort = c.takeTurns(now, slots, top, b)
	} else {
		cutShort = c.overdue(now) && c.gatherOverdue(now, slots, b)
		for _, s := range slots {
			for !cutShort && c.hasFrame(now, s) {
				cutShort = c.gatherFrame(now, s, b)
			}
		}
	}
	b.send(now, c)
	return cutShort
}

// gatherOverdue sends one frame of each slot, the base layers first, and then the rest of the base
// layers. It reports whether the pacer stopped it.
func (c *Client) gatherOverdue(now mono.Time, slots []*slot, b *batch) bool {
	for _, base := range []bool{true, false} {
		for _, s := range slots {
			if c.hasFrame(now, s) && (s.playing == protocol.Low) == base && s.finishedAt != now && c.gatherFrame(now, s, b) {
				return true
			}
		}
	}
	b.send(now, c)
	for _, s := range slots {
		for c.hasFrame(now, s) && s.playing == protocol.Low {
			if c.gatherFrame(now, s, b) {
				return true
			}
		}
	}
	b.send(now, c)
	return false
}

func (c *Client) hasFrame(now mono.Time, s *slot) bool {
	return (!c.clogged || s.midFrame()) && s.ready(now)
}

// gatherFrame adds the rest of a slot's frame to the batch, and reports whether the pacer stopped it.
func (c *Client) gatherFrame(now mono.Time, s *slot, b *batch) bool {
	for s.frame != nil {
		if !c.mile.clear(now) {
			return true
		}
		c.gatherPacket(now, s, b)
	}
	return false
}

// gatherPacket adds the next packet of a slot's frame to the batch.
func (c *Client) gatherPacket(now mono.Time, s *slot, b *batch) {
	if s.sent == 0 {
		s.commit(now)
	}
	packet := s.frame.Packets[s.sent]
	r := record{packet: packet, descriptor: descriptorOf(packet), timestamp: s.timestamp, pictureID: s.pictureID, tl0: s.tl0}
	size := c.wire.size(&r)
	b.add(s, &r, size)
	c.mile.pacer.Spend(now, size+networkHeaders)
	s.tail, s.sentAt, c.mile.trial.left = packet, now, c.mile.trial.left-size
	if s.sent++; s.sent == len(s.frame.Packets) {
		s.octets += uint32(s.frame.Bytes)
		s.frame, s.finishedAt = nil, now
	}
}

// askKeyframes asks on behalf of each slot that has found nothing in the cache to start from.
func (c *Client) askKeyframes(now mono.Time, slots []*slot) {
	if c.handover.given {
		return
	}
	for _, s := range slots {
		if s.standIn && s.playing != protocol.Low && s.entry(now, protocol.Low) == nil {
			s.source.askKeyframe(now, protocol.Low)
		}
		switch {
		case s.target == noLayer:
		case s.target != s.playing:
			if s.entry(now, s.target) == nil {
				s.source.askKeyframe(now, s.target)
			}
		case s.keyWanted:
			if s.keyGranted = s.keyGranted || s.keyAsks.take(now, keyAskInterval, keyAskBurst*keyAskInterval); s.keyGranted {
				s.source.askKeyframe(now, s.target)
			}
		}
	}
}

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

// overdueAfter is longer than any cadence holds a frame.
const overdueAfter = 150 * time.Millisecond

// serve sends a viewer all that is ready for it, and returns when to do so again if no frame comes first.
func (c *Client) serve(now mono.Time) mono.Time {
	c.fetchHistories()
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
	c.noteOpening(now)
	due := c.dueSlots(now)
	rest, held := due, false
	if c.onTrial() {
		rest, held = c.sendOnTrial(now, due)
	}
	cutShort := c.sendFrames(now, rest)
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
	c.noteOpening(now)
	left := len(due) < len(c.showing)
	if !left && !cutShort {
		c.tilesAt = now
	}
	if held {
		next = min(next, now.Add(c.shard.cadence.hold))
	}
	if left {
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

// sendFrames sends the resends and frames that the pacer allows, and reports whether that was less than there is.
// On an open last mile the stage goes first. A shard that is late cannot know when it will run again, so it
// sends all the base layers before any other.
func (c *Client) sendFrames(now mono.Time, slots []*slot) (cutShort bool) {
	b, overdue := &c.shard.batch, c.overdue(now)
	defer b.send(now, c)
	if overdue {
		c.resendOwed(now, (*slot).midLargeBase)
		c.startBases(now, slots, b)
		if c.takeTurns(now, slots, protocol.Low, b) {
			return true
		}
		b.send(now, c)
	}
	c.resendOwed(now, func(*slot) bool { return true })
	if overdue || c.mile.limited {
		return c.takeTurns(now, slots, protocol.High, b)
	}
	for _, s := range slots {
		for c.hasFrame(now, s) {
			if c.gatherFrame(now, s, b) {
				return true
			}
		}
	}
	return false
}

// startBases adds a packet of each base layer, whatever the pacer says, if the last mile has stood empty since a stall.
func (c *Client) startBases(now mono.Time, slots []*slot, b *batch) {
	if !c.mile.limited || now.Sub(c.shard.visitedAt[c.place]) <= reviewInterval+reviewSlack {
		return
	}
	for _, s := range slots {
		if c.hasFrame(now, s) && s.playing == protocol.Low {
			c.gatherPacket(now, s, b)
		}
	}
}

// overdue reports whether it is long since the client was last sent all that there was.
func (c *Client) overdue(now mono.Time) bool {
	return c.tilesAt != 0 && now.Sub(c.tilesAt) > overdueAfter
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
		s.flat = s.source.mayRest()
		s.commit(now)
	}
	packet := s.frame.Packets[s.sent]
	r := record{packet: packet, descriptor: s.describe(packet), timestamp: s.timestamp, pictureID: s.pictureID, tl0: s.tl0}
	size := c.wire.size(&r)
	b.add(s, &r, size)
	c.mile.pacer.Spend(now, size+networkHeaders)
	s.tail, s.sentAt, c.mile.trial.left = packet, now, c.mile.trial.left-size
	s.sent++
	if s.sent == len(s.frame.Packets) {
		s.octets += uint32(s.frame.Bytes)
		s.frame, s.finishedAt, s.sentHigher = nil, now, packet.Layer != protocol.Low
		if s.sentHigher && s.source.Rates[protocol.Low] > 0 {
			c.shard.higherAt = now
		}
	}
}

// askKeyframes asks on behalf of each slot that has found nothing in the cache to start from.
func (c *Client) askKeyframes(now mono.Time, slots []*slot) {
	if c.handover.given {
		return
	}
	if gathered := c.arrivedAt.Add(waveSpan); c.arrivedAt != 0 && now < gathered {
		c.reviewAt = min(c.reviewAt, gathered)
		return
	}
	for _, s := range slots {
		if s.standIn && s.playing != protocol.Low && s.entry(now, protocol.Low) == nil {
			s.source.askKeyframe(now, protocol.Low)
		}
		if s.target == noLayer {
			continue
		}
		if s.target != s.playing && s.entry(now, s.target) == nil {
			s.source.askKeyframe(now, s.target)
		}
		// A layer that is to be lowered is not worth a keyframe, unless the lower one does not come.
		if s.keyWanted && (s.playing <= s.target || now.Sub(s.changedAt) > stalledAfter) {
			depth := keyAskBurst * keyAskInterval
			if s.keyIdle { // a browser asks 3 s after any last frame, which must leave some for a loss
				depth = keyAskInterval
			}
			s.keyGranted = s.keyGranted || s.keyAsks.take(now, keyAskInterval, depth)
			if s.keyGranted {
				s.source.askKeyframe(now, s.playing)
			}
		}
	}
}

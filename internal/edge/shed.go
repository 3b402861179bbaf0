package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// linksGrace lets other relays that are as short of CPU change to the base layer before they lose the others.
const linksGrace = 600 * time.Millisecond

// Shed says how much the relay has the CPU to send.
func (s *Shard) Shed(now mono.Time, share shedding.Share) {
	before := s.share
	s.share, s.shed = share, share.Step()
	s.setCadence()
	switch layers := forLinks(share); {
	case layers == forLinks(before):
	case layers == media.AllLayers || s.shed >= shedding.SomeViewers:
		s.affordAt = now
	default:
		s.affordAt = now.Add(linksGrace)
	}
	for _, c := range s.clients {
		if c != nil && c.ration() != c.rationOf(before) {
			c.reviewAt = now
			s.visitWithin(now, c.place, s.cadence.stage)
		}
	}
}

// Explain makes the reviews that wait for a late visit, so that no notice depends on the CPU to send media. Call it a few times a second.
func (s *Shard) Explain(now mono.Time) {
	if s.shed == shedding.Nothing {
		return
	}
	for _, c := range s.clients {
		if c != nil {
			c.wake(c.run(now, (*Client).explain))
		}
	}
}

// explain returns when the client needs a visit for what it has changed.
func (c *Client) explain(now mono.Time) mono.Time {
	if c.hearing != nil && !c.handover.given {
		c.tellOfSound()
	}
	if c.reviewAt == 0 || now.Sub(c.reviewAt) <= reviewSlack {
		return mono.Never
	}
	c.review(now)
	return now
}

// forLinks is the layers that other relays get. One send to them serves many viewers, so they keep
// their higher layers until somebody here has to lose a picture.
func forLinks(share shedding.Share) media.LayerSet {
	if share.Step() >= shedding.SomeTiles {
		return media.Only(protocol.Low)
	}
	return media.AllLayers
}

// tellLinks tells the cascade of a change in forLinks, once that is due.
func (s *Shard) tellLinks(now mono.Time) {
	if now >= s.affordAt {
		s.affordAt = mono.Never
		s.request(feed.Afford{Layers: forLinks(s.share)})
	}
}

// TakeLateness returns the longest that a visit has been overdue since it was last called.
func (s *Shard) TakeLateness() (lateness time.Duration) {
	lateness, s.lateness = s.lateness, 0
	return lateness
}

func (c *Client) ration() shedding.Ration { return c.rationOf(c.shard.share) }

// rationOf leaves a limited last mile no higher layer once anything is given up. Sends are then too uneven to fill it to the brim.
func (c *Client) rationOf(share shedding.Share) shedding.Ration {
	ration := share.Ration(c.place, len(c.showing))
	if c.mile.limited && share.Step() > shedding.Nothing {
		ration.Layers &= media.Only(protocol.Low)
	}
	return ration
}

// afford sets the layers that each slot may have, and returns when a higher layer was last sent. Unless the relay is giving viewers up,
// a stage changes with no freeze: a higher layer plays until it can be replaced, and the last speaker until the next one does.
// No tile stops beside a higher layer, even another viewer's, but one that is to stop gets only a trickle.
func (c *Client) afford(now mono.Time, ration shedding.Ration) (higherAt mono.Time) {
	lowering, switching := now.Sub(c.shard.higherAt) < freeze, false
	for _, s := range c.showing {
		if s.sentHigher {
			higherAt = max(higherAt, s.sentAt)
		}
		if s.playing == noLayer {
			switching = switching || s.stage && (s.afforded == 0 || now.Sub(s.changedAt) <= unaffordedFor)
		} else if s.playing > highest(s.offered()&-s.offered()) {
			lowering = lowering || s.target >= s.playing || now.Sub(s.changedAt) <= unaffordedFor
		}
	}
	for rank, s := range c.showing {
		s.afforded, s.trickles = ration.Layers, false
		switch {
		case rank < ration.Pictures:
		case s.frameAt == 0 && c.movedBesideHigher(now):
		case s.playing == noLayer || c.shard.shed >= shedding.SomeViewers || !lowering && !switching:
			s.afforded, c.mile.shedAt = 0, now
		default:
			s.trickles = !switching || s.source.key.ID != c.meeting.lastFloor
		}
	}
	return higherAt
}

// movedBesideHigher reports whether the client has just come from another relay, and higher layers have been sent since.
// Its tiles have stood from before the relay gave those up, so each is given a picture before it is stopped.
func (c *Client) movedBesideHigher(now mono.Time) bool {
	return c.arrivedAt != 0 && c.shard.higherAt >= c.arrivedAt && now.Sub(c.arrivedAt) < basesFirstSpan && c.shard.shed < shedding.SomeViewers
}

// thinsFor reports whether the slot at a rank is to have a lower frame rate for want of CPU.
func (s *slot) thinsFor(ration shedding.Ration, rank int) bool {
	thinned := ration.ThinnedHigher
	if s.target == protocol.Low {
		thinned = ration.ThinnedTiles && rank > 0 && rank < ration.Pictures
	}
	return thinned && s.target != noLayer && s.thinnedCost(s.target) != 0
}

// tellOfSound tells a listener that has been given up, and tells it again once it is served. One microphone stands for all.
func (c *Client) tellOfSound() {
	h, givenUp := c.hearing, c.shard.givenUp(c.place)
	if h.stopped != nil && (!givenUp || !h.stopped.listed) {
		if h.stopped.listed {
			c.tell(h.stopped.key.ID, status{layer: protocol.Low})
		}
		h.stopped = nil
	}
	if !givenUp || h.stopped != nil {
		return
	}
	if i := slices.IndexFunc(c.meeting.listed, func(src *source) bool { return src.voice.wanted && src.Participant != h.participant }); i >= 0 {
		h.stopped = c.meeting.listed[i]
		c.tell(h.stopped.key.ID, status{noLayer, protocol.Overloaded})
	}
}

// givenUp reports whether the relay has no CPU even for a client's stage and sound.
func (s *Shard) givenUp(place int32) bool {
	return s.shed >= shedding.SomeViewers && s.share.Ration(place, 1).Pictures == 0
}

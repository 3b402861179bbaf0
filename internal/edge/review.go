package edge

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// reviewInterval is how often a viewer's layers are chosen when nothing prompts it. A review may
	// run reviewSlack late, so that it rides on a send that happens anyway.
	reviewInterval = 250 * time.Millisecond
	reviewSlack    = 70 * time.Millisecond
	// calmInterval takes its place while every slot plays what was asked for on an open last mile.
	calmInterval = 500 * time.Millisecond
	// The base layer will do once a slot has had nothing to play for blankFor, which is a keyframe's
	// round trip across the world, or the layer that it plays has paused for pausedFor while
	// baseFrames frames of the base layer came.
	blankFor   = 350 * time.Millisecond
	pausedFor  = 500 * time.Millisecond
	baseFrames = 3
	// A layer that is to be lowered plays on, with what the others leave, while all of them together
	// are within overlapRoom times the budget. Its successor may be a second away, at the keyframe gate.
	overlapRoom = 1.3
	// A layer that the relay has no CPU for plays on for unaffordedFor at most, which covers the keyframe gate, and only while visits get as far as it.
	unaffordedFor = 1400 * time.Millisecond
	// headerShare is what headers add to a layer's payload on a last mile: about 70 bytes a packet.
	headerShare = 1.08
)

func highest(layers media.LayerSet) protocol.Layer {
	return protocol.Layer(bits.Len8(uint8(layers)) - 1) // noLayer for none
}

func upTo(layer protocol.Layer) media.LayerSet { return media.Only(layer)<<1 - 1 }

// nearest is the live layer that is closest to the one asked for, from below if it can be.
func (s *slot) nearest() protocol.Layer {
	live := liveLayers(s.source.Rates)
	if below := live & upTo(s.asked); below != 0 {
		return highest(below)
	}
	return highest(live & -live)
}

// offered returns the layers, up to the nearest, that reach this relay and that the client can decode.
func (s *slot) offered() media.LayerSet {
	src, nearest := s.source, s.nearest()
	if !src.listed || nearest == noLayer || !s.client.wire.carries(src.Codec) {
		return 0
	}
	return liveLayers(src.Rates) & upTo(nearest) &^ src.Withheld
}

// served returns the offered layers that the relay has the CPU for. The least of them stands in for a base layer that is not sent.
func (s *slot) served() media.LayerSet {
	offered := s.offered()
	if s.afforded == 0 {
		return 0
	}
	return offered&s.afforded | offered&-offered
}

func (s *slot) cost(layer protocol.Layer) units.Rate {
	if layer == noLayer {
		return 0
	}
	return s.source.Rates[layer].Times(headerShare)
}

// leastCost is that of a layer as the slot would send it on a limited last mile.
func (s *slot) leastCost(layer protocol.Layer) units.Rate {
	if layer != noLayer && (layer > s.target || s.thinned != "") {
		return cmp.Or(s.thinnedCost(layer), s.cost(layer))
	}
	return s.cost(layer)
}

// review chooses each slot's layer, states the demand for it, and tells the client what is amiss.
func (c *Client) review(now mono.Time) {
	c.reviewAt = now.Add(reviewInterval)
	if c.listOwed {
		c.tellWholeList(now)
	}
	c.allocate(now)
	c.mile.hurried = c.shard.shed == shedding.Nothing && (c.mile.limited || c.losesOften(now))
	if muteAt := c.mile.muteAt(); muteAt > now {
		c.reviewAt = min(c.reviewAt, muteAt)
	}
	if !c.mile.limited && !slices.ContainsFunc(c.showing, func(s *slot) bool { return !s.settled() }) {
		c.reviewAt = now.Add(calmInterval)
	}
	var floorLayers media.LayerSet
	if stage := c.view.Stage; stage != nil && (c.tracking || c.follows()) {
		floorLayers = media.Only(min(stage.Layer, protocol.High))
	}
	for _, s := range c.showing {
		lowered := s.target != highest(s.offered())
		if s.stage && lowered && floorLayers != 0 {
			floorLayers = only(s.target)
		}
		due := s.standInAt()
		s.standIn = now >= due
		if !s.standIn {
			c.reviewAt = min(c.reviewAt, due)
		}
		s.want(s.demand(lowered))
		s.noteLack(now)
		s.report(now)
		if s.mayBeMoving(now) {
			c.reviewAt = min(c.reviewAt, s.frozenAt())
		}
	}
	c.tellStood(now)
	c.noteTroubles(now)
	c.wantOfFloor(floorLayers)
	c.history.expire(now)
	c.noteFootprint()
}

// settled reports whether the slot plays what was asked for, or all that the relay has the CPU for.
func (s *slot) settled() bool {
	return s.playing == s.target && (s.told.reason == protocol.Overloaded || s.playing == s.asked && !s.thins)
}

// standInAt is when the base layer will do in place of a target that brings no frames.
func (s *slot) standInAt() mono.Time {
	switch {
	case s.target == noLayer || s.target == protocol.Low || !s.offered().Has(protocol.Low):
		return mono.Never
	case s.playing == noLayer:
		return s.firstStandInAt()
	case !s.source.baseCameSince(s.frameAt):
		return mono.Never
	}
	return s.frameAt.Add(pausedFor)
}

// demand returns the layers that the slot needs the relay to have.
func (s *slot) demand(lowered bool) media.LayerSet {
	if !s.source.listed {
		return media.Only(s.asked)
	}
	layers := only(s.target) | only(s.playing)
	if offered := s.offered(); s.target == noLayer {
		layers |= offered & -offered // the base layer is still wanted, and starts when the last mile has room
	}
	if nearest := s.nearest(); !lowered && nearest != noLayer && s.client.wire.carries(s.source.Codec) {
		// A layer that a trunk withholds comes back only while it is wanted.
		layers |= media.Only(nearest) | s.source.Withheld&upTo(nearest)
	}
	return layers
}

// allocate sets each slot's target to the best layer that its source offers and the last mile carries.
func (c *Client) allocate(now mono.Time) {
	wants, ration := c.shard.wants[:0], c.ration()
	higherAt := c.afford(now, ration)
	c.mile.unread = c.shard.shed != shedding.Nothing
	for rank, s := range c.showing {
		offered := s.served()
		want := congestion.Want{Rank: rank, Wanted: only(highest(offered)), Flowing: only(s.target), Thinned: s.thinned == protocol.LastMileCongested}
		if !s.stage {
			want.Rank++
		}
		for layer := range protocol.Layer(protocol.LayerCount) {
			if offered.Has(layer) {
				want.Rates[layer], want.ThinnedRates[layer] = s.cost(layer), s.stepCost(now, layer)
			}
		}
		wants = append(wants, want)
	}
	if c.hearing != nil {
		wants = c.hearing.reserve(wants)
	}
	c.shard.wants = wants
	c.mile.allocate(now, wants)
	for i, s := range c.showing {
		if s.target == noLayer && s.told.reason != "" {
			s.shedAt = now
		}
		if target := highest(wants[i].Granted); target != s.target {
			s.target, s.changedAt = target, now
			s.parting = s.afforded == 0 && !s.sentHigher && s.sentAt <= higherAt
		}
		s.thinned = ""
		if wants[i].Thinned {
			s.thinned = protocol.LastMileCongested
		} else if s.thinsFor(ration, i) {
			s.thinned = protocol.Overloaded
		}
	}
	c.stopOldLayers(now)
}

// lags reports whether a limited last mile has too little to spare for the slot's frame to leave before it is a freeze.
func (s *slot) lags(now mono.Time) bool {
	m := &s.client.mile
	return m.limited && s.frame != nil && now.Sub(s.frame.Ready)+(m.spare()+s.cost(s.target)).Time(s.unsent()) > 2*freeze
}

// stopOldLayers lets an old layer play on until the new one can be decoded, unless it no longer comes or has no room.
func (c *Client) stopOldLayers(now mono.Time) {
	var total units.Rate
	room := c.mile.budget.Keep
	if c.mile.basesOnly() { // the queue is about to overflow
		room = 0
	} else if room < units.Unlimited {
		room = room.Times(overlapRoom)
	}
	for _, s := range c.showing {
		total += max(s.leastCost(s.target), s.leastCost(s.playing))
		if s.target == noLayer && s.served() != 0 {
			room = 0
		}
	}
	for _, s := range c.showing {
		s.parting = s.parting && now.Sub(s.changedAt) < unaffordedFor
		if s.parting {
			continue
		}
		unafforded := !s.afforded.Has(s.playing) && (c.mile.shedAt == now || now.Sub(s.changedAt) > unaffordedFor || c.shard.visitedAt[c.place].Sub(s.sentAt) > longestGap)
		if s.playing != noLayer && (s.target == noLayer || s.source.Withheld.Has(s.playing) || s.playing > s.target && (total > room || unafforded || s.lags(now))) {
			s.stop()
			if unafforded || s.target != noLayer && total > room { // its base layer comes back before any higher one starts
				c.mile.shedAt = now
			}
		}
	}
}

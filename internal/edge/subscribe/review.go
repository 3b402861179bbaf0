package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/switching"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A review may run reviewSlack late, so that it rides on a send that happens anyway.
	reviewSlack = 70 * time.Millisecond
	// calmInterval is the time between reviews while every slot plays what was asked for on an open last mile.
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
	// A layer that the relay has no CPU for plays on for unaffordedFor at most, which covers the keyframe gate, and only while flushes get as far as it.
	unaffordedFor = 1400 * time.Millisecond
)

// nearest is the live layer that is closest to the one asked for, from below if it can be.
func (s *slot) nearest() protocol.Layer {
	live := s.source.Live
	if below := live & media.UpTo(s.asked); below != 0 {
		return media.Highest(below)
	}
	return media.Highest(live & -live)
}

// offered returns the layers, up to the nearest, that reach this relay and that the client can decode.
func (s *slot) offered() media.LayerSet {
	src, nearest := s.source, s.nearest()
	if !src.Listed || nearest == media.NoLayer || !s.sub.out.Carries(src.Codec) {
		return 0
	}
	return src.Live & media.UpTo(nearest) &^ src.Withheld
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
	if layer == media.NoLayer {
		return 0
	}
	return s.source.Rates[layer].Times(transport.HeaderShare)
}

// leastCost is that of a layer as the slot would send it on a limited last mile.
func (s *slot) leastCost(layer protocol.Layer) units.Rate {
	if layer != media.NoLayer && (layer > s.target || s.thinned != "") {
		return cmp.Or(s.thinnedCost(layer), s.cost(layer))
	}
	return s.cost(layer)
}

// review chooses each slot's layer, states the demand for it, and tells the client what is amiss.
func (sub *Subscriber) review(now mono.Time) {
	sub.reviewAt = now.Add(notice.ReviewInterval)
	sub.member.Review(now)
	sub.allocate(now)
	sub.mile.hurried = sub.scheduler.shed == shedding.Nothing && (sub.mile.limited || sub.losesOften(now))
	if muteAt := sub.mile.muteAt(); muteAt > now {
		sub.reviewAt = min(sub.reviewAt, muteAt)
	}
	if !sub.mile.limited && !slices.ContainsFunc(sub.showing, func(s *slot) bool { return !s.settled() }) {
		sub.reviewAt = now.Add(calmInterval)
	}
	var floorLayers media.LayerSet
	if stage := sub.view.Stage; stage != nil && (sub.tracking || sub.Follows()) {
		floorLayers = media.Only(min(stage.Layer, protocol.High))
	}
	for _, s := range sub.showing {
		lowered := s.target != media.Highest(s.offered())
		if s.stage && lowered && floorLayers != 0 {
			floorLayers = media.Only(s.target)
		}
		s.noteFreeze(now)
		due := s.fallbackAt()
		s.fallback = now >= due
		if !s.fallback {
			sub.reviewAt = min(sub.reviewAt, due)
		}
		s.want(s.demand(lowered))
		s.shortfall.Review(now)
		s.report(now)
		if s.mayBeMoving(now) {
			sub.reviewAt = min(sub.reviewAt, s.frozenAt())
		}
	}
	sub.tellStood(now)
	sub.noteTroubles(now)
	sub.wantOfFloor(floorLayers)
	sub.out.Expire(now)
	sub.noteFootprint()
}

// settled reports whether the slot plays what was asked for, or all that the relay has the CPU for.
func (s *slot) settled() bool {
	return s.Playing == s.target && (s.shortfall.Told().Reason == protocol.Overloaded || s.Playing == s.asked && !s.Thins)
}

// fallbackAt is when the base layer will do in place of a target that brings no frames.
func (s *slot) fallbackAt() mono.Time {
	switch {
	case s.target == media.NoLayer || s.target == protocol.Low || !s.offered().Has(protocol.Low):
		return mono.Never
	case s.Playing == media.NoLayer:
		return s.firstFallbackAt()
	case !s.source.baseCameSince(s.frameAt):
		return mono.Never
	}
	return s.frameAt.Add(pausedFor)
}

// demand returns the layers that the slot needs the relay to have.
func (s *slot) demand(lowered bool) media.LayerSet {
	if !s.source.Listed {
		return media.Only(s.asked)
	}
	layers := media.Only(s.target) | media.Only(s.Playing)
	if offered := s.offered(); s.target == media.NoLayer {
		layers |= offered & -offered // the base layer is still wanted, and starts when the last mile has room
	}
	if nearest := s.nearest(); !lowered && nearest != media.NoLayer && s.sub.out.Carries(s.source.Codec) {
		// A layer that a trunk withholds comes back only while it is wanted.
		layers |= media.Only(nearest) | s.source.Withheld&media.UpTo(nearest)
	}
	return layers
}

// allocate sets each slot's target to the best layer that its source offers and the last mile carries.
func (sub *Subscriber) allocate(now mono.Time) {
	wants, ration := sub.scheduler.wants[:0], sub.ration()
	higherAt := sub.afford(now, ration)
	sub.mile.unread = sub.scheduler.shed != shedding.Nothing
	for rank, s := range sub.showing {
		offered := s.served()
		want := congestion.Want{Rank: rank, Wanted: media.Only(media.Highest(offered)), Flowing: media.Only(s.target), Thinned: s.thinned == protocol.LastMileCongested}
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
	if sub.out.Listener != nil {
		sound := congestion.Want{Audio: true, Wanted: media.Only(protocol.Low), Flowing: media.Only(protocol.Low)}
		sound.Rates[protocol.Low] = sub.out.Listener.Rate()
		wants = append(wants, sound)
	}
	sub.scheduler.wants = wants
	if sub.mile.estimator.Shared() {
		sub.fitLine(now, wants)
	}
	sub.mile.allocate(now, wants)
	for i, s := range sub.showing {
		if s.target == media.NoLayer && s.shortfall.Explained() {
			s.shedAt = now
		}
		if target := media.Highest(wants[i].Granted); target != s.target {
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
	sub.stopOldLayers(now)
}

// lags reports whether a limited last mile has too little to spare for the slot's frame to leave before it is a freeze.
func (s *slot) lags(now mono.Time) bool {
	m := &s.sub.mile
	return m.limited && s.Frame != nil && now.Sub(s.Frame.Ready)+(m.spare()+s.cost(s.target)).Time(s.Unsent()) > 2*freeze
}

// stopOldLayers lets an old layer play on until the new one can be decoded, unless it no longer comes or has no room.
func (sub *Subscriber) stopOldLayers(now mono.Time) {
	var total units.Rate
	room := sub.mile.budget.Keep
	if sub.mile.basesOnly() { // the queue is about to overflow
		room = 0
	} else if room < units.Unlimited {
		room = room.Times(overlapRoom)
	}
	for _, s := range sub.showing {
		total += max(s.leastCost(s.target), s.leastCost(s.Playing))
		if s.target == media.NoLayer && s.served() != 0 {
			room = 0
		}
	}
	for _, s := range sub.showing {
		s.parting = s.parting && now.Sub(s.changedAt) < unaffordedFor
		if s.parting {
			continue
		}
		unafforded := !s.afforded.Has(s.Playing) && (sub.mile.shedAt == now || now.Sub(s.changedAt) > unaffordedFor ||
			sub.scheduler.flushedAt[sub.place].Sub(s.sentAt) > switching.LongestGap)
		if s.Playing != media.NoLayer && (s.target == media.NoLayer || s.source.Withheld.Has(s.Playing) ||
			s.Playing > s.target && (total > room || unafforded || s.lags(now))) {
			s.stop()
			if unafforded || s.target != media.NoLayer && total > room { // its base layer comes back before any higher one starts
				sub.mile.shedAt = now
			}
		}
	}
}

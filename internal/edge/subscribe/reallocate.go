package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A reallocate may run reallocateSlack late, so that it rides on a send that happens anyway.
	reallocateSlack = 70 * time.Millisecond
	// calmInterval is the time between reviews while every slot plays what was asked for on an open access link.
	calmInterval = 500 * time.Millisecond
	// The base layer will do once a slot has had nothing to play for blankFor, which is a keyframe's
	// round trip across the world, or the layer that it plays has paused for pausedFor while
	// baseFrames frames of the base layer came.
	blankFor   = 350 * time.Millisecond
	pausedFor  = 500 * time.Millisecond
	baseFrames = 3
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

// served returns those that the relay has the CPU for too.
func (s *slot) served() media.LayerSet { return s.Served(s.offered()) }

func (s *slot) cost(layer protocol.Layer) units.Rate {
	if layer == media.NoLayer {
		return 0
	}
	return s.source.Rates[layer].Times(transport.HeaderShare)
}

// reallocate chooses each slot's layer, states the demand for it, and tells the client what is amiss.
func (sub *Subscriber) reallocate(now mono.Time) {
	sub.reallocateAt = now.Add(notice.ReviewInterval)
	sub.member.Review(now)
	sub.allocate(now)
	sub.setHurry(now)
	if muteAt := sub.access.muteAt(); muteAt > now {
		sub.reallocateAt = min(sub.reallocateAt, muteAt)
	}
	if !sub.access.limited && !slices.ContainsFunc(sub.showing, func(s *slot) bool { return !s.settled() }) {
		sub.reallocateAt = now.Add(calmInterval)
	}
	var speakerLayers media.LayerSet
	if stage := sub.view.Stage; stage != nil && (sub.tracking || sub.Follows()) {
		speakerLayers = media.Only(min(stage.Layer, protocol.High))
	}
	for _, s := range sub.showing {
		lowered := s.Target != media.Highest(s.offered())
		if s.stage && lowered && speakerLayers != 0 {
			speakerLayers = media.Only(s.Target)
		}
		s.noteFreeze(now)
		sub.reallocateAt = min(sub.reallocateAt, s.borrow(now))
		s.want(s.demand(lowered))
		s.shortfall.Review(now)
		s.report(now)
		if s.mayBeMoving(now) {
			sub.reallocateAt = min(sub.reallocateAt, s.frozenAt())
		}
	}
	sub.tellStood(now)
	sub.noteTroubles(now)
	sub.wantOfSpeaker(speakerLayers)
	sub.out.Expire(now)
}

// settled reports whether the slot plays what was asked for, or all that the relay has the CPU for.
func (s *slot) settled() bool {
	return s.Playing == s.Target && (s.shortfall.Told().Reason == protocol.Overloaded || s.Playing == s.asked && !s.Thins)
}

// fallbackAt is when the base layer will do in place of a target that brings no frames.
func (s *slot) fallbackAt() mono.Time {
	switch {
	case s.Target == media.NoLayer || s.Target == protocol.Low || !s.offered().Has(protocol.Low):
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
	layers := media.Only(s.Target) | media.Only(s.Playing) | s.borrowed&media.Only(protocol.Medium)
	if offered := s.offered(); s.Target == media.NoLayer {
		layers |= offered & -offered // the base layer is still wanted, and starts when the access link has room
	}
	if nearest := s.nearest(); !lowered && nearest != media.NoLayer && s.sub.out.Carries(s.source.Codec) {
		// A layer that a trunk withholds comes back only while it is wanted.
		layers |= media.Only(nearest) | s.source.Withheld&media.UpTo(nearest)
	}
	return layers
}

// allocate has package allocate choose each slot's layer, and follows its choice.
func (sub *Subscriber) allocate(now mono.Time) {
	a, scheduler := &sub.access, sub.scheduler
	a.stream, _ = sub.conn.Link.(transport.Stream)
	a.setBudget(now, scheduler.shed != shedding.Nothing)
	budget := allocate.Budget{
		Link: a.budget, Shared: a.estimator.Shared(), Levels: a.seat.levels,
		CPU: sub.budgetOf(scheduler.share), DropsViewers: scheduler.shed >= shedding.SomeViewers, HigherAt: scheduler.higherAt, FlushedAt: scheduler.flushedAt[sub.place],
	}
	if a.limited {
		budget.Limited = a.pace
	}
	if sub.out.Listener != nil {
		budget.Sound = sub.out.Listener.Rate()
	}
	// A displaced client's tiles have stood from before the relay gave higher layers up, so each gets a picture before it is stopped.
	displaced := sub.arrivedAt != 0 && scheduler.higherAt >= sub.arrivedAt && now.Sub(sub.arrivedAt) < basesFirstSpan
	view, standIn := slices.Grow(scheduler.view[:0], len(sub.showing))[:len(sub.showing)], sub.standIn(now)
	for rank, s := range sub.showing {
		s.describe(&view[rank])
		view[rank].StandsIn, view[rank].Displaced = s == standIn, displaced && s.frameAt == 0
	}
	scheduler.view = view
	a.follow(now, allocate.Layers(now, view, &budget))
	sub.tellPolicer(now)
	for rank, s := range sub.showing {
		if s.Target == media.NoLayer && s.shortfall.Explained() {
			s.shedAt = now
		}
		s.Choice = view[rank].Choice
		if view[rank].Stop {
			paused := s.Playing == protocol.Low && s.Frame == nil && s.source.Withheld.Has(protocol.Low)
			s.stop()
			s.paused = paused
		}
	}
}

func (s *slot) describe(p *allocate.Picture) {
	src := s.source
	*p = allocate.Picture{
		Stage: s.stage, Offered: s.offered(), Withheld: src.Withheld, LastSpeaker: src.Key.ID == src.meeting.LastSpeaker,
		Playing: s.Playing, SentAt: s.sentAt, SentHigher: s.sentHigher, Choice: s.Choice,
	}
	if s.Frame != nil {
		p.Unsent, p.ReadyAt = s.Unsent(), s.Frame.Ready
	}
	for layer := range protocol.Layer(protocol.LayerCount) {
		if p.Offered.Has(layer) || layer == s.Playing {
			rate, t := s.cost(layer), src.thinning(layer)
			p.Layers[layer] = allocate.Layer{Rate: rate, Reduced: rate.Times(t.Share), KeyBytes: t.KeyBytes, KeyAt: src.streams[layer].KeyAt()}
		}
	}
}

package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// linksGrace lets other relays that are as short of CPU change to the base layer before they lose the others.
const linksGrace = 600 * time.Millisecond

// Shed says how much the relay has the CPU to send.
func (s *Scheduler) Shed(now mono.Time, share shedding.Share) {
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
	for _, sub := range s.subscribers {
		if sub != nil && sub.budgetOf(share) != sub.budgetOf(before) {
			sub.reallocateAt = now
			s.flushWithin(now, sub.place, s.cadence.stage)
		}
	}
}

// Explain makes the reviews that wait for a late flush, so that no notice depends on the CPU to send media. Call it a few times a second.
func (s *Scheduler) Explain(now mono.Time) {
	if s.shed == shedding.Nothing {
		return
	}
	for _, sub := range s.subscribers {
		if sub != nil {
			sub.wake(sub.run(now, (*Subscriber).explain))
		}
	}
}

// explain returns when the client needs a flush for what it has changed.
func (sub *Subscriber) explain(now mono.Time) mono.Time {
	if sub.out.Listener != nil && !sub.handover.given {
		sub.out.Listener.TellGivenUp(sub.scheduler.givenUp(sub.place))
	}
	if sub.reallocateAt == 0 || now.Sub(sub.reallocateAt) <= reallocateSlack {
		return mono.Never
	}
	sub.reallocate(now)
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

// TellLinks tells the cascade of a change in forLinks, once that is due. It returns when the next is.
func (s *Scheduler) TellLinks(now mono.Time) mono.Time {
	if now >= s.affordAt {
		s.affordAt = mono.Never
		s.request(feed.Afford{Layers: forLinks(s.share)})
	}
	return s.affordAt
}

// TakeLateness returns the longest that a flush has been overdue since it was last called.
func (s *Scheduler) TakeLateness() (lateness time.Duration) {
	lateness, s.lateness = s.lateness, 0
	return lateness
}

// budgetOf leaves a limited access link no higher layer once anything is given up. Sends are then too uneven to fill it to the brim.
func (sub *Subscriber) budgetOf(share shedding.Share) shedding.Budget {
	ration := share.Budget(sub.place, len(sub.showing))
	if sub.access.limited && share.Step() > shedding.Nothing {
		ration.Layers &= media.Only(protocol.Low)
	}
	return ration
}

// givenUp reports whether the relay has no CPU even for a client's stage and sound.
func (s *Scheduler) givenUp(place int32) bool {
	return s.shed >= shedding.SomeViewers && s.share.Budget(place, 1).Pictures == 0
}

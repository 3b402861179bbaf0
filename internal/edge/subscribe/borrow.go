package subscribe

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Each layer has a keyframe gate of its own. So a slot that a fault has left with nothing to play takes the first keyframe of
// any layer up to its target. It asks for the medium one last, which keeps that gate open for clients that come later.

// Break takes the cascade's word that a layer will go on only from a keyframe.
func (src *Source) Break(now mono.Time, event feed.Broken) {
	if event.Incarnation != src.Incarnation {
		return
	}
	src.streams[event.Layer].brokenAt = now
	for _, subscription := range src.subscriptions {
		if event.Layer != protocol.Low && subscription.held.Has(event.Layer) {
			subscription.slot.sub.ReallocateSoon(now)
		}
	}
}

// broken reports whether that word is the stream's latest news.
func (st *stream) broken(now mono.Time) bool {
	return st.brokenAt != 0 && now.Sub(st.brokenAt) < feed.CacheSpan && (len(st.Recent) == 0 || st.Recent[len(st.Recent)-1].Ready < st.brokenAt)
}

// gateShut reports whether a keyframe has come so lately that the next would be a long wait.
func (st *stream) gateShut(now mono.Time) bool {
	return st.KeyAt() != 0 && now.Sub(st.KeyAt()) < feed.KeyframeInterval-leastKeyframeWait
}

// cutAt is when a fault left the slot in need of a keyframe, or mono.Never.
func (s *slot) cutAt(now mono.Time) mono.Time {
	layer := s.Playing
	if layer == media.NoLayer {
		layer = s.Target
	}
	switch {
	case layer == media.NoLayer || s.source.MayRest() || s.sub.handover.held:
	case s.playsElsewhere(protocol.Low) || s.playsElsewhere(protocol.Medium) || s.playsElsewhere(protocol.High):
	case s.source.streams[layer].broken(now):
		return s.source.streams[layer].brokenAt
	case s.sub.arrivedAt != 0 && now.Sub(s.sub.arrivedAt) < basesFirstSpan && !s.Begun && s.Playing == media.NoLayer && !s.mayGoOn(layer):
		return s.assignedAt
	}
	return mono.Never
}

// borrow chooses the layers that will do in place of a target that brings no frames, and returns when to choose again.
func (s *slot) borrow(now mono.Time) mono.Time {
	s.borrowed = 0
	if s.Target == media.NoLayer || s.Target == protocol.Low {
		return mono.Never
	}
	streams, cutAt := &s.source.streams, s.cutAt(now)
	due := [...]mono.Time{protocol.Low: min(cutAt, s.fallbackAt()), protocol.Medium: cutAt}
	if s.Playing == media.NoLayer && s.awaitsSpaced(now) && s.entry(now, s.Target) == nil {
		due[protocol.Low] = now
	}
	if s.Target == protocol.Medium || s.sub.access.limited || !s.served().Has(protocol.Medium) {
		due[protocol.Medium] = mono.Never
	} else if cutAt != mono.Never && (!streams[protocol.Low].gateShut(now) || !streams[s.Target].gateShut(now)) {
		due[protocol.Medium] = cutAt.Add(blankFor) // their keyframes may have been lost unseen
	}
	next := mono.Never
	for layer, at := range due {
		if now < at {
			next = min(next, at)
		} else {
			s.borrowed |= media.Only(protocol.Layer(layer)) & s.offered()
		}
	}
	return next
}

// borrows reports whether the slot would change to a layer in place of its target.
func (s *slot) borrows(layer protocol.Layer) bool { return s.borrowed.Has(layer) && s.Playing != layer }

// startBorrowed starts the highest that can be decoded, and needs no other then.
func (s *slot) startBorrowed(now mono.Time) bool {
	started := s.borrows(protocol.Medium) && s.start(now, protocol.Medium) || s.borrows(protocol.Low) && s.start(now, protocol.Low)
	if started {
		s.borrowed = 0
	}
	return started
}

func (s *slot) askBorrowed(now mono.Time) {
	for layer := range protocol.High {
		if s.borrows(layer) && s.entry(now, layer) == nil {
			s.source.askKeyframe(now, layer)
		}
	}
}

package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client's own keyframe requests are granted keyAskBurst at once for each slot, and then one every
// keyAskInterval. Those who wait with it get the same keyframes, so only a lone asker is held back.
const (
	keyAskInterval = 8 * time.Second
	keyAskBurst    = 3
	// keyInFlight is how long after a keyframe a request for one is taken to have crossed it.
	keyInFlight = 150 * time.Millisecond
)

// waveSpan is how long a client that has moved asks for no keyframe. A failed relay's other clients come within a
// round trip of their lines, and could use no keyframe from before they came, nor ask for another for a second.
const waveSpan = 100 * time.Millisecond

// keyRequests is a client's own requests for keyframes on one slot.
type keyRequests struct {
	wanted, granted      bool
	idle                 bool      // it asks only because a resting source has sent nothing
	habitual             bool      // it has asked lately too, and the relay has given up no packet
	from                 uint32    // how many packets it had been sent before the last keyframe
	at                   mono.Time // when it should have had that
	limit                ratelimit.Bucket
	askedAt, askedBefore mono.Time // its last two that were heeded
}

// repeatSpan covers the 3 s after which a browser that still decodes nothing asks again.
const repeatSpan = 4 * time.Second

// futile reports whether the client has asked again after a keyframe, and so seems to get none whole.
func (k *keyRequests) futile(now mono.Time) bool {
	return !k.idle && now.Sub(k.askedAt) < repeatSpan && k.askedAt.Sub(k.askedBefore) < repeatSpan
}

// RequestKeyframe takes a PLI or FIR about the slot with an SSRC.
func (sub *Subscriber) RequestKeyframe(now mono.Time, ssrc uint32) {
	if s := sub.slotBySSRC(ssrc); s != nil {
		before := s.keys
		sub.requestKeyframe(now, s)
		s.keys.habitual = before.habitual
		if !before.wanted {
			s.keys.habitual = before.askedAt != 0 && now.Sub(before.askedAt) < keyAskBurst*keyAskInterval
		}
	}
}

// requestKeyframe answers a PLI or FIR. The slot plays on, in case the client can still use it.
func (sub *Subscriber) requestKeyframe(now mono.Time, s *slot) {
	s.keys.habitual = false
	sending := s.Frame != nil && s.Frame.Key()
	if s.Playing != media.NoLayer && !s.keys.wanted && !sending && now.Sub(s.keys.at) > keyInFlight {
		s.keys.wanted, s.keys.granted, s.keys.idle = true, false, s.source.MayRest() && now.Sub(s.sentAt) > feed.RestsAfter
		s.keys.askedAt, s.keys.askedBefore = now, s.keys.askedAt
		sub.wake(now)
	}
}

// askKeyframes asks on behalf of each slot that has found nothing in the cache to start from.
func (sub *Subscriber) askKeyframes(now mono.Time) {
	if sub.handover.given {
		return
	}
	if gathered := sub.arrivedAt.Add(waveSpan); sub.arrivedAt != 0 && now < gathered {
		sub.reallocateAt = min(sub.reallocateAt, gathered)
		return
	}
	for _, s := range sub.showing {
		s.askBorrowed(now)
		if s.Target == media.NoLayer {
			continue
		}
		if s.Target != s.Playing && !s.spaced(now, s.Target) && s.entry(now, s.Target) == nil {
			s.source.askKeyframe(now, s.Target)
		}
		// A layer that is to be lowered is not worth a keyframe, unless the lower one does not come.
		if s.keys.wanted && (s.Playing <= s.Target || now.Sub(s.ChangedAt) > notice.StalledAfter) {
			depth := keyAskBurst * keyAskInterval
			if s.keys.idle { // a browser asks 3 s after any last frame, which must leave some for a loss
				depth = keyAskInterval
			}
			s.keys.granted = s.keys.granted || s.keys.limit.Take(now, keyAskInterval, depth)
			if s.repairsOnBase(now) {
				s.source.askKeyframe(now, protocol.Low)
			} else if s.keys.granted && (s.keys.idle || !s.spaced(now, s.Playing)) {
				s.source.askKeyframe(now, s.Playing)
			}
		}
	}
}

// A slide's keyframe can take seconds on a low-bandwidth link, and is stale when it is whole. If the next one has come meanwhile,
// the viewer would wait as long again for a live picture. So the slot either changes to that one early, or goes on
// with the frames between the two, which the cache has dropped by then.

// staleAfter is a little less than the age at which a picture no longer passes for live.
const staleAfter = 1300 * time.Millisecond

// tendSlowKey is called while a keyframe is leaving.
func (s *slot) tendSlowKey(now mono.Time) {
	rate := s.sub.access.pace
	if rate.Time(s.Frame.Bytes) < feed.CacheSpan/2 {
		return
	}
	s.KeepFollowing(s.stream())
	if rate.Time(s.Unsent()) < staleAfter || s.sub.handover.given {
		return
	}
	if newer := s.Overtake(s.stream()); newer != nil {
		s.begin(now, newer, true)
	}
}

package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A keyframe goes to everybody who plays its layer, and a slide's freezes many of them. In a large meeting somebody always
// wants one. So large keyframes are spaced by their size, and a slot that needs the next plays its base layer meanwhile.
// All relays have seen the last one, and so agree on when to ask.
const (
	// keyframeRate is what those keyframes may take of each viewer's link, unless they would be over longestSpacing apart.
	keyframeRate   = 250 * units.Kbps
	longestSpacing = 6 * time.Second
	// spacedFrom is how many people it takes.
	spacedFrom = 32
)

// spaced reports whether the slot must not ask for a keyframe of a layer yet. A client that has moved had the layer, and does not wait.
func (s *slot) spaced(now mono.Time, layer protocol.Layer) bool {
	if layer == protocol.Low || layer == media.NoLayer {
		return false
	}
	src, st := s.source, &s.source.streams[layer]
	switch size := st.KeyBytes(); {
	case size < feed.LargeFrame || now.Sub(st.KeyAt()) >= min(keyframeRate.Time(size), longestSpacing):
	case len(st.Recent) == 0 || st.broken(now) || !s.offered().Has(protocol.Low) || src.meeting.Count() < spacedFrom:
	case s.sub.arrivedAt != 0 && now.Sub(s.sub.arrivedAt) < basesFirstSpan:
	default:
		return true
	}
	return false
}

// awaitsSpaced reports whether that keeps the slot from its target.
func (s *slot) awaitsSpaced(now mono.Time) bool {
	return s.Playing != s.Target && s.spaced(now, s.Target)
}

// repairsOnBase reports whether the client's own request for a keyframe is to be answered with one of the base layer.
// One that keeps asking and loses nothing can use neither, or needs none, so it stays where it is.
func (s *slot) repairsOnBase(now mono.Time) bool {
	return s.keys.wanted && s.keys.granted && !s.keys.idle && (!s.keys.habitual || s.Resent) && s.spaced(now, s.Playing)
}

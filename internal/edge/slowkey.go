package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
)

// A slide's keyframe can take seconds on a thin line, and is stale when it is whole. If the next one has come meanwhile,
// the viewer would wait as long again for a live picture. So the slot either changes to that one early, or goes on
// with the frames between the two, which the cache has dropped by then.

// staleAfter is a little less than the age at which a picture no longer passes for live.
const staleAfter = 1300 * time.Millisecond

// slowKey is what a slot keeps for such a keyframe.
type slowKey struct {
	following []*media.Frame
	changed   bool // it has taken another's place, so it gives way to none
}

// tendSlowKey is called while a keyframe is leaving.
func (s *slot) tendSlowKey(now mono.Time) {
	pace, recent := s.client.mile.pace, s.source.streams[s.playing].recent
	if pace.Time(s.frame.Bytes) < feed.CacheSpan/2 {
		return
	}
	if i := slices.Index(recent, s.frame); i >= 0 {
		s.slow.following = recent[i+1:]
	}
	if s.slow.changed || pace.Time(s.unsent()) < staleAfter || s.client.handover.given {
		return
	}
	for _, frame := range slices.Backward(recent) {
		if frame.Key() && frame.FirstSeq() > s.last {
			s.begin(now, frame, true)
			s.slow = slowKey{changed: true}
			return
		}
	}
}

// next returns the kept frame that follows the one that ends at last, or nil. It ends at the next keyframe.
func (k *slowKey) next(last media.Seq) (frame *media.Frame) {
	if len(k.following) > 0 && k.following[0].Previous == last && !k.following[0].Key() {
		frame, k.following = k.following[0], k.following[1:]
		return frame
	}
	*k = slowKey{}
	return nil
}

package subscribe

import (
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A slide's keyframe can take seconds on a thin line, and is stale when it is whole. If the next one has come meanwhile,
// the viewer would wait as long again for a live picture. So the slot either changes to that one early, or goes on
// with the frames between the two, which the cache has dropped by then.

// staleAfter is a little less than the age at which a picture no longer passes for live.
const staleAfter = 1300 * time.Millisecond

// tendSlowKey is called while a keyframe is leaving.
func (s *slot) tendSlowKey(now mono.Time) {
	rate := s.sub.mile.pace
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

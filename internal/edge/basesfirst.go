package edge

import (
	"slices"
	"time"

	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// basesFirstSpan covers a wait at the keyframe gate and one lost request. A sender that does not answer holds nobody up for longer.
const basesFirstSpan = 2*feed.KeyframeInterval + 800*time.Millisecond

// yieldsToBases reports whether a layer must not start yet. After a move with no marks, or after its last mile
// has shed a base layer, a client has lost chains that others still play. Those come back before any higher layer.
func (s *slot) yieldsToBases(now mono.Time, layer protocol.Layer) bool {
	c := s.client
	lostAt := max(c.move.unmarkedAt(), c.mile.shedAt)
	switch {
	case s.offered()&upTo(layer) == only(layer):
		return false
	case c.mile.estimator.InDoubt() && (s.playing == noLayer || layer > s.playing):
		return true
	case lostAt == 0 || now.Sub(lostAt) > basesFirstSpan:
		return false
	}
	return slices.ContainsFunc(c.showing, func(other *slot) bool { return other != s && other.awaitsBase(now) })
}

// awaitsBase reports whether a slot has nothing to play only for want of a keyframe.
func (s *slot) awaitsBase(now mono.Time) bool {
	return s.playing == noLayer && s.target != noLayer && s.source.streams[protocol.Low].live(now) && s.entry(now, s.target) == nil
}

package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// basesFirstSpan covers a wait at the keyframe gate and one lost request. A sender that does not answer holds nobody up for longer.
const basesFirstSpan = 2*feed.KeyframeInterval + 800*time.Millisecond

// yieldsToBases reports whether a layer must not start yet. After a move with no marks, or after its last mile
// has shed a base layer, a client has lost chains that others still play. Those come back before any higher layer.
func (s *slot) yieldsToBases(now mono.Time, layer protocol.Layer) bool {
	sub := s.sub
	lostAt := max(sub.cursors.UnmarkedAt(), sub.mile.shedAt)
	switch {
	case s.offered()&media.UpTo(layer) == media.Only(layer):
		return false
	case sub.mile.estimator.InDoubt() && (s.Playing == media.NoLayer || layer > s.Playing):
		return true
	case lostAt == 0 || now.Sub(lostAt) > basesFirstSpan:
		return false
	}
	return slices.ContainsFunc(sub.showing, func(other *slot) bool { return other != s && other.awaitsBase(now) })
}

// awaitsBase reports whether a slot has nothing to play only for want of a keyframe.
func (s *slot) awaitsBase(now mono.Time) bool {
	return s.Playing == media.NoLayer && s.target != media.NoLayer && s.source.streams[protocol.Low].Live(now) && s.entry(now, s.target) == nil
}

package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/switching"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// quietReplay is the oldest keyframe to which a tile that is already playing is switched.
	// It can wait for a fresh one, and then its picture does not jump back.
	quietReplay = 250 * time.Millisecond
	// keySlack is how much longer than the frames around it a fresh keyframe may take to come.
	keySlack = 100 * time.Millisecond
	// leastKeyframeWait is a modest guess at the time that a fresh keyframe takes once it is asked for.
	leastKeyframeWait = 100 * time.Millisecond
	// oldestEntry is younger than cursor.Span, so a slot never starts at a frame that it has had and forgotten.
	oldestEntry = cursor.Span - feed.FrameSpan
	// basesFirstSpan covers a wait at the keyframe gate and one lost request. A sender that does not answer holds nobody up for longer.
	basesFirstSpan = 2*feed.KeyframeInterval + 800*time.Millisecond
)

// entry returns the cached frame at which the slot should start a layer, or nil if it must wait.
// That is the newest keyframe, or the frame after an intact mark, and never one that the client has had.
func (s *slot) entry(now mono.Time, layer protocol.Layer) *media.Frame {
	recent, had := s.source.streams[layer].Recent, &s.cursor[layer]
	if !s.source.streams[layer].Live(now) {
		return nil
	}
	hasHad, i, backlog := had.Known(now), len(recent)-1, 0
	goesOn := hasHad && s.mayGoOn(layer)
	if !goesOn {
		i, backlog = s.source.streams[layer].lastKey()
	}
	for ; i >= 0; i-- {
		frame := recent[i]
		first, age := frame.Packets[0], now.Sub(frame.Ready)
		switch {
		case hasHad && !cursor.OriginOf(first).After(had.Origin), age > oldestEntry, s.leadsOffAir(layer, frame):
			return nil
		case age > s.source.entrySpan(now, layer) && (!frame.Key() || frame.Bytes <= backlog):
			// Only a keyframe that outweighs all since is worth its age. A fresh one would hold up every viewer.
			if frame.Key() {
				return nil
			}
		case frame.Key():
			if !hasHad && s.sub.cursors.MayHaveHad(now, s.source.Datings[layer], first.Seq) ||
				!s.worthReplaying(now, recent[i:], backlog) && (!hasHad || !had.Intact && !had.Elsewhere) {
				return nil
			}
			return frame
		case goesOn && (had.FullRate || s.source.streams[layer].Flat()) &&
			protocol.NewOrigin(layer, first.Incarnation, uint32(frame.Previous)) == had.Origin:
			return frame
		}
		backlog += frame.Bytes
	}
	return nil
}

// mayGoOn reports whether a layer can start after an intact mark. Once the slot or the source has had other frames, it needs a keyframe.
func (s *slot) mayGoOn(layer protocol.Layer) bool {
	mark := s.cursor[layer]
	return mark.Intact && !s.Begun && !slices.ContainsFunc(s.cursor[:], func(other cursor.Position) bool { return other.At > mark.At })
}

// worthReplaying reports whether frames, which start with a keyframe and have so many bytes after it,
// lead to a live picture sooner than a fresh keyframe would.
func (s *slot) worthReplaying(now mono.Time, frames []*media.Frame, backlog int) bool {
	key, newest := frames[0], frames[len(frames)-1]
	span := time.Duration(int32(newest.Packets[0].Timestamp-key.Packets[0].Timestamp)) * time.Second / rewrite.VideoClockRate
	age := max(now.Sub(key.Ready), span+now.Sub(newest.Ready))
	// A keyframe that has only waited for this flush is no older than the picture that plays.
	stood := now.Sub(s.frameAt)
	stepsBack := s.Playing != media.NoLayer && stood < switching.LiveWithin && age > stood+keySlack
	switch {
	case len(frames) == 1:
		return true
	case s.Playing == media.NoLayer && key.Bytes >= max(backlog, feed.LargeFrame):
		return true // a fresh one would hold up every viewer
	case s.lastOnFullLink():
		return age < longestBacklog/2
	case s.Playing == media.NoLayer && s.source.renewed(now, key.Packets[0].Layer):
		return true
	case key.Packets[0].Layer == protocol.Low && s.Playing == media.NoLayer && now.Sub(max(s.frameAt, s.assignedAt)) > blankFor:
		return true // a base layer does not wait for the gate while higher ones flow
	case stepsBack && s.sub.out.Listener != nil && s.sub.out.Listener.MatchesLips(now, s.source.Key.ID):
		return false // the picture would fall behind its voice until the replay is over
	case s.Playing == protocol.High && !s.stage && s.sub.scheduler.cadence.busy:
		return true // the last speaker costs ten times as much while it waits
	case stepsBack && !s.stage && age > quietReplay:
		return false
	default:
		return allocate.Spare(s.sub.access.pace, s.sub.access.Used).Time(backlog) < max(feed.KeyframeInterval-age, leastKeyframeWait)
	}
}

// yieldsToBases reports whether a layer must not start yet. After a move with no marks, or after its access link
// has shed a base layer, a client has lost chains that others still play. Those come back before any higher layer.
func (s *slot) yieldsToBases(now mono.Time, layer protocol.Layer) bool {
	sub := s.sub
	lostAt := max(sub.cursors.UnmarkedAt(), sub.access.shedAt)
	switch {
	case s.offered()&media.UpTo(layer) == media.Only(layer):
		return false
	case sub.access.estimator.InDoubt() && (s.Playing == media.NoLayer || layer > s.Playing):
		return true
	case lostAt == 0 || now.Sub(lostAt) > basesFirstSpan:
		return false
	}
	return slices.ContainsFunc(sub.showing, func(other *slot) bool { return other != s && other.awaitsBase(now) })
}

// awaitsBase reports whether a slot has nothing to play only for want of a keyframe.
func (s *slot) awaitsBase(now mono.Time) bool {
	return s.Playing == media.NoLayer && s.Target != media.NoLayer && s.source.streams[protocol.Low].Live(now) && s.entry(now, s.Target) == nil
}

// opensWithBase reports whether a new connection's slot plays its base layer in place of its target, and starts that if the cache has it.
// A client that has moved skips this only for a layer that its marks show.
func (s *slot) opensWithBase(now mono.Time) bool {
	return s.sub.access.startup.basesOnly && s.source.Kind == media.Camera && s.Target != protocol.Low && s.Target != media.NoLayer &&
		!s.cursor[s.Target].Known(now) && (s.Playing == protocol.Low || s.Playing == media.NoLayer && s.served().Has(protocol.Low) && s.start(now, protocol.Low))
}

package subscribe

import (
	"time"

	"trunkline/internal/edge/fanout"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// People notice a picture that stands still for freeze.
	freeze = 200 * time.Millisecond
	// yieldTime puts a layer that is to be lowered behind those that fit. A replay must not starve it.
	yieldTime = 150 * time.Millisecond
	// A picture that has yet to appear can wait better than one that is playing, by freshGrace.
	freshGrace = 250 * time.Millisecond
)

// takeTurns sends the frames of a limited last mile, where a keyframe holds the line for a
// good part of a freeze. The allocation has made room for them all, so the next frame is that of
// the slot whose picture has stood still the longest.
func (sub *Subscriber) takeTurns(now mono.Time, slots []*slot, top protocol.Layer, b *fanout.Batch) (cutShort bool) {
	for {
		var next *slot
		first := mono.Never
		for _, s := range slots {
			if !sub.hasFrame(now, s) || s.Playing > top {
				continue
			}
			if turn := s.turn(now); turn < first {
				next, first = s, turn
			}
		}
		if next == nil {
			return false
		}
		if !b.Takes(&next.Stream) {
			sub.sendBatch(now)
		}
		if sub.gatherFrame(now, next, b) {
			return true
		}
	}
}

// turn is since when a slot counts as waiting. A frame that will come too late anyway, as a large keyframe
// does, lets shorter ones pass.
func (s *slot) turn(now mono.Time) mono.Time {
	turn, left := max(s.finishedAt, s.assignedAt), s.sub.mile.pace.Time(s.Unsent())
	if now.Add(left).Sub(turn) >= freeze {
		turn = turn.Add(left)
	}
	switch {
	case s.Playing > s.target:
		return turn.Add(yieldTime)
	case s.finishedAt < s.assignedAt:
		return turn.Add(freshGrace)
	}
	return turn
}

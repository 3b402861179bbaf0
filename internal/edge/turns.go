package edge

import (
	"time"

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
func (c *Client) takeTurns(now mono.Time, slots []*slot, top protocol.Layer, b *batch) (cutShort bool) {
	for {
		var next *slot
		first := mono.Never
		for _, s := range slots {
			if !c.hasFrame(now, s) || s.playing > top {
				continue
			}
			if turn := s.turn(now); turn < first {
				next, first = s, turn
			}
		}
		if next == nil {
			return false
		}
		if b.hasPassed(next) {
			b.send(now, c)
		}
		if c.gatherFrame(now, next, b) {
			return true
		}
	}
}

// turn is since when a slot counts as waiting. A frame that will come too late anyway, as a large keyframe
// does, lets shorter ones pass.
func (s *slot) turn(now mono.Time) mono.Time {
	turn, left := max(s.finishedAt, s.seatedAt), s.client.mile.pace.Time(s.unsent())
	if now.Add(left).Sub(turn) >= freeze {
		turn = turn.Add(left)
	}
	switch {
	case s.playing > s.target:
		return turn.Add(yieldTime)
	case s.finishedAt < s.seatedAt:
		return turn.Add(freshGrace)
	}
	return turn
}

// unsent is about how many bytes of the slot's frame have yet to leave.
func (s *slot) unsent() int {
	return s.frame.Bytes * (len(s.frame.Packets) - s.sent) / len(s.frame.Packets)
}

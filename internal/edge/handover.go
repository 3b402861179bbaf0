package edge

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client that leaves a draining relay is connected to both for a moment. The old relay gives it
// marks, and plays each stream up to the first keyframe beyond its mark. The new relay starts at
// that keyframe. So the picture runs on however long the keyframe takes, and no packet is sent twice.

// overlapSpan is how long the last relay is relied on: a wait at the gate, and a keyframe's round trip.
const overlapSpan = feed.KeyframeInterval + 200*time.Millisecond

// longestHold is how long a connected client's media waits for a TakeOver, which may have been refused.
const longestHold = 2 * time.Second

// handover is a client's part in that.
type handover struct {
	held  bool // its last relay still serves it, so it is sent nothing
	given bool // its next relay starts all streams from now on
}

// HandOver returns the marks for the client's next relay. Its sound stops here and now, and so do its sources, which resume there.
func (c *Client) HandOver(now mono.Time) (marks []protocol.Mark) {
	if c.gone {
		return nil
	}
	c.handover.given = true
	c.unpublishAll(false)
	c.stopListening()
	// Marks must cover all that the client has had, and that is not known so soon after a move without a complete list.
	unknown := c.handover.held || c.move.unmarkedAt() != 0 && now.Sub(c.move.at) < marksCover
	for _, s := range c.showing {
		// On a thin last mile two relays would each take the room that they see, so only base layers play on.
		thin := c.mile.limited && s.playing != protocol.Low
		if unknown || thin || s.frame != nil && s.sent == 0 && s.frame.Key() {
			s.stop()
		}
	}
	if unknown {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(c.progress)) {
		marks = c.progress[id].appendMarks(marks, now, id, c.slotOf(id))
	}
	if len(marks) > 0 {
		marks[0].Complete = true
	}
	return marks
}

func (p *progress) appendMarks(marks []protocol.Mark, now mono.Time, id protocol.SourceID, s *slot) []protocol.Mark {
	for layer := range protocol.Layer(protocol.LayerCount) {
		if p[layer].known(now) {
			marks = append(marks, protocol.Mark{Source: id, Origin: p[layer].origin, Playing: s != nil && s.playing == layer})
		}
	}
	return marks
}

// TakeOver starts the media of a client that was attached with Overlap. The marks replace those of its Session.
func (c *Client) TakeOver(now mono.Time, marks []protocol.Mark) {
	if !c.handover.held {
		return
	}
	c.handover.held = false
	for _, p := range c.progress {
		*p = progress{}
	}
	c.takeMarks(now, marks)
	for _, s := range c.showing {
		s.seatedAt, s.changedAt = now, now
	}
	c.reviewSoon(now)
}

// stillHeld starts a client without marks if they are overdue.
func (c *Client) stillHeld(now mono.Time) bool {
	if c.link != nil && now.Sub(c.connectedAt) >= longestHold {
		c.TakeOver(now, nil)
	}
	return c.handover.held
}

func (c *Client) takeMarks(now mono.Time, marks []protocol.Mark) {
	c.move = move{at: now, marked: len(marks) > 0, complete: len(marks) > 0 && marks[0].Complete}
	c.meeting.noteMove(now)
	for _, mark := range marks {
		if layer := mark.Origin.Layer(); layer < protocol.LayerCount {
			c.progressOf(mark.Source)[layer] = position{origin: mark.Origin, intact: mark.Intact, fullRate: mark.FullRate, elsewhere: mark.Playing, at: now}
		}
	}
}

// playsElsewhere reports whether the client's last relay still plays a layer of a slot that has not played here.
func (s *slot) playsElsewhere(layer protocol.Layer) bool {
	return layer != noLayer && s.frameAt == 0 && s.progress[layer].elsewhere
}

// firstStandInAt is when the base layer will do for a slot that plays nothing.
func (s *slot) firstStandInAt() mono.Time {
	switch {
	case s.playsElsewhere(protocol.Low): // it ends there at its next keyframe
		return s.seatedAt
	case s.playsElsewhere(s.target):
		return s.seatedAt.Add(overlapSpan)
	}
	return max(s.frameAt, s.seatedAt).Add(blankFor)
}

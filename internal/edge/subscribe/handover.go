package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client that leaves a draining relay is connected to both for a moment. The old relay gives it
// marks, and plays each stream up to the first keyframe beyond its mark. The new relay starts at
// that keyframe. So the picture runs on however long the keyframe takes, and no packet is sent twice.

// longestHold is how long a connected client's media waits for a TakeOver, which may have been refused.
const longestHold = 2 * time.Second

// handover is a client's part in that.
type handover struct {
	held  bool // its last relay still serves it, so it is sent nothing
	given bool // its next relay starts all streams from now on
	// flightAt is when it last repeated its handshake, while held.
	flightAt mono.Time
}

// HandOver returns the marks for the client's next relay. Its sound stops here and now.
func (sub *Subscriber) HandOver(now mono.Time) []protocol.Mark {
	sub.handover.given = true
	sub.stopListening()
	unknown := sub.handover.held || !sub.cursors.Covers(now)
	for _, s := range sub.showing {
		// On a thin access link two relays would each take the room that they see, so only base layers play on.
		thin := sub.access.limited && s.Playing != protocol.Low
		if unknown || thin || s.Frame != nil && s.Sent == 0 && s.Frame.Key() {
			s.stop()
		}
	}
	if unknown {
		return nil
	}
	return sub.cursors.Marks(now, func(id protocol.SourceID) protocol.Layer {
		layer, _ := sub.Playing(id)
		return layer
	})
}

// TakeOver starts the media of a client that was attached with Overlap. The marks replace those of its Config.
func (sub *Subscriber) TakeOver(now mono.Time, marks []protocol.Mark) {
	if !sub.handover.held {
		return
	}
	sub.handover.held, sub.handover.flightAt = false, 0
	sub.TakeMarks(now, marks)
	for _, s := range sub.showing {
		s.assignedAt, s.ChangedAt = now, now
	}
	sub.ReallocateSoon(now)
}

// StillConnecting says that the client has yet to get the end of the handshake. Its last relay plays on until it has.
func (sub *Subscriber) StillConnecting(now mono.Time) {
	if sub.handover.held {
		sub.handover.flightAt = now
	}
}

// stillHeld starts a client without marks if they are overdue.
func (sub *Subscriber) stillHeld(now mono.Time) bool {
	if sub.conn.Link != nil && now.Sub(max(sub.connectedAt, sub.handover.flightAt)) >= longestHold {
		sub.TakeOver(now, nil)
	}
	return sub.handover.held
}

// TakeMarks says that the client has just left another relay, and how far it had got there.
func (sub *Subscriber) TakeMarks(now mono.Time, marks []protocol.Mark) {
	sub.cursors.Move(now, marks)
	sub.meeting.NoteMove(now)
}

// playsElsewhere reports whether the client's last relay still plays a layer of a slot that has not played here.
func (s *slot) playsElsewhere(layer protocol.Layer) bool {
	return layer != media.NoLayer && s.frameAt == 0 && s.cursor[layer].Elsewhere
}

// firstFallbackAt is when the base layer will do for a slot that plays nothing.
func (s *slot) firstFallbackAt() mono.Time {
	switch {
	case s.playsElsewhere(protocol.Low): // it ends there at its next keyframe
		return s.assignedAt
	case s.playsElsewhere(s.Target):
		return s.assignedAt.Add(feed.OverlapSpan)
	case s.frameAt == 0 && s.cameFrozen: // it has done its waiting for its last source
		return s.assignedAt
	}
	return max(s.frameAt, s.assignedAt).Add(blankFor)
}

// The speaker has often changed during an outage, so a frozen stage gets a new source just as media returns.
// It has no time left to wait for the layer that it asks for, and takes the base layer as soon as that can be had.

func (s *slot) noteFreeze(now mono.Time) {
	if !s.source.MayRest() && now.Sub(max(s.timelyAt, s.assignedAt)) > notice.FrozenAfter {
		s.stoodAt = now
	}
}

// wasFrozen reports whether the slot's picture stood at a time, or just before.
func (s *slot) wasFrozen(at mono.Time) bool {
	return s.stoodAt != 0 && at.Sub(s.stoodAt) < notice.FrozenAfter
}

// fetchForFrozenStage asks for the new speaker's keyframe a round trip before a client that keeps up with the floor will.
func (v *layout) fetchForFrozenStage(now mono.Time) {
	m := v.meeting
	if !v.tracking || len(v.showing) == 0 || !v.showing[0].wasFrozen(now) {
		return
	}
	if speaker := m.Find(m.ActiveSpeaker); speaker != nil && speaker.Listed {
		m.Source(m.ActiveSpeaker).askKeyframe(now, protocol.Low)
	}
}

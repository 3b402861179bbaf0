package subscribe

import (
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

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
	if speaker := m.Find(m.Floor); speaker != nil && speaker.Listed {
		m.Source(m.Floor).askKeyframe(now, protocol.Low)
	}
}

package subscribe

import (
	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Recast fills every view again, since a source has come on air or gone off it.
func (m *Meeting) Recast(now mono.Time) {
	for _, sub := range m.subscribers {
		sub.Recast(now)
	}
}

// Recast fills the view again, since the client may now see other sources.
func (v *layout) Recast(now mono.Time) { v.assign(now) }

// Crew reports whether the client also has what is off air.
func (v *layout) Crew() bool { return v.member.Crew }

// noteOffAir takes a cache before Update does.
func (st *stream) noteOffAir(recent []*media.Frame) {
	for i := len(recent) - 1; i >= 0 && recent[i].LastSeq() > st.Newest; i-- {
		if recent[i].Packets[0].OffAir {
			st.offAir = max(st.offAir, recent[i].LastSeq())
		}
	}
}

// leadsOffAir reports whether a start at a frame would show the client what was sent off air, and is not for it.
func (s *slot) leadsOffAir(layer protocol.Layer, frame *media.Frame) bool {
	return frame.FirstSeq() <= s.source.streams[layer].offAir && !s.sub.member.SeesOffAir(s.source.Entry)
}

// refusesOffAir gives a source that the client may not have the status of one that has ended.
func (v *layout) refusesOffAir(id protocol.SourceID) bool {
	if v.member.Sees(v.meeting.Find(id)) {
		return false
	}
	v.outbox.Tell(id, notice.Status{Layer: media.NoLayer, Reason: protocol.SourceUnknown})
	v.leaveTold(id)
	return true
}

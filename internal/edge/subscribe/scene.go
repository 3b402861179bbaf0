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

// refusesOffAir gives a source that the client may not have the status of one that has ended.
func (v *layout) refusesOffAir(id protocol.SourceID) bool {
	if v.member.Sees(v.meeting.Find(id)) {
		return false
	}
	v.outbox.Tell(id, notice.Status{Layer: media.NoLayer, Reason: protocol.SourceUnknown})
	v.leaveTold(id)
	return true
}

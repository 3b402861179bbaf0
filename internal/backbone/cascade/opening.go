package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// expectFloor starts a new speaker's layers while its client has yet to confirm the claim. They flow until the gate would let another keyframe through.
func (a *arbiter) expectFloor(now mono.Time, key media.SourceKey) {
	if e := a.ownEntry(key); e != nil && e.state == live && !a.pinnedAgainst(e) && !e.source.hasFloor() {
		a.openFloor(now, e.source)
		e.source.expectedUntil = now.Add(feed.KeyframeInterval)
	}
}

// openFloor starts a new speaker's layers with keyframes, before anybody has had to ask.
func (a *arbiter) openFloor(now mono.Time, s *source) {
	for layer, wanted := protocol.Low, s.combined(nil).floor; layer < protocol.LayerCount; layer++ {
		if st := &s.streams[layer]; wanted.Has(layer) && now >= s.expectedUntil {
			st.askKeyframe(st.newest)
		}
	}
	s.expectedUntil = 0
	a.touch(s)
}

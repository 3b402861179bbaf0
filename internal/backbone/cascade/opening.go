package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// expectSpeaker starts a new speaker's layers while its client has yet to confirm the claim. They flow until the gate would let another keyframe through.
func (a *arbiter) expectSpeaker(now mono.Time, key media.SourceKey) {
	if e := a.ownEntry(key); e != nil && e.state == live && !a.pinnedAgainst(e) && !e.source.isActiveSpeaker() {
		a.openSpeaker(now, e.source)
		e.source.expectedUntil = now.Add(feed.KeyframeInterval)
	}
}

// openSpeaker starts a new speaker's layers with keyframes, before anybody has had to ask.
func (a *arbiter) openSpeaker(now mono.Time, s *source) {
	for layer, wanted := protocol.Low, s.combined(nil).activeSpeaker; layer < protocol.LayerCount; layer++ {
		if st := &s.streams[layer]; wanted.Has(layer) && now >= s.expectedUntil {
			st.askKeyframe(st.newest)
		}
	}
	s.expectedUntil = 0
	a.touch(s)
}

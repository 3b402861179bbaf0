package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// expectFloor starts a new speaker's layers while its client has yet to confirm the claim. They flow until the gate would let another keyframe through.
func (n *Node) expectFloor(now mono.Time, key media.SourceKey) {
	if e := n.ownEntry(key); e != nil && e.state == live && !n.pinnedAgainst(e) && !e.source.hasFloor() {
		n.openFloor(now, e.source)
		e.source.expectedUntil = now.Add(feed.KeyframeInterval)
	}
}

// openFloor starts a new speaker's layers with keyframes, before anybody has had to ask.
func (n *Node) openFloor(now mono.Time, s *source) {
	for layer, wanted := protocol.Low, s.combined(nil).floor; layer < protocol.LayerCount; layer++ {
		if st := &s.streams[layer]; wanted.Has(layer) && now >= s.expectedUntil {
			st.askKeyframe(st.newest)
		}
	}
	s.expectedUntil = 0
	n.touch(s)
}

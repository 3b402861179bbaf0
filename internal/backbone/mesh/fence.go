package mesh

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// Fence returns the instant from which the driver must drop what it has yet to send, or mono.Never. By then a
// neighbour may have given this relay up, and another relay would send the same packets over its trunks.
// A machine can stall anywhere, so the driver asks before and after each turn. If the last answer has
// passed, this relay leaves its trunks.
func (m *Mesh) Fence(now mono.Time) mono.Time {
	if now >= m.fence {
		m.leaveTrunks(now)
	}
	m.fence = mono.Never
	if slices.ContainsFunc(m.peers, (*Peer).OnTrunk) {
		for _, peer := range m.peers {
			m.fence = min(m.fence, peer.Link.SpeakBy())
		}
	}
	return m.fence
}

func (m *Mesh) leaveTrunks(now mono.Time) {
	for _, peer := range slices.Clone(m.peers) {
		if peer.OnTrunk() {
			m.hangUp(now, peer)
		}
	}
}

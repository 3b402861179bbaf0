package mesh

import "trunkline/internal/sys/mono"

// SendBy is the earliest link.Link.SendBy.
func (m *Mesh) SendBy() mono.Time {
	by := mono.Never
	for _, peer := range m.peers {
		by = min(by, peer.Link.SendBy())
	}
	return by
}

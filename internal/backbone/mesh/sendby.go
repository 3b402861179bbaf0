package mesh

import "trunkline/internal/sys/mono"

// SendBy is the earliest link.Link.SendBy.
func (v *view) SendBy() mono.Time {
	by := mono.Never
	for _, peer := range v.peers {
		by = min(by, peer.Link.SendBy())
	}
	return by
}

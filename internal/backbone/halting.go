package backbone

import "trunkline/internal/sys/mono"

// SetHalting is mesh.Mesh.SetHalting and SetCrowded.
func (b *Backbone) SetHalting(halts, crowded bool) {
	b.call(func(now mono.Time) {
		b.node.Mesh.SetHalting(now, halts)
		b.node.Mesh.SetCrowded(crowded)
	})
}

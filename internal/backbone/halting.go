package backbone

import "trunkline/internal/sys/mono"

// SetHalting is mesh.Mesh.SetHalting and SetContended.
func (b *Backbone) SetHalting(halts, contended bool) {
	b.call(func(now mono.Time) {
		b.node.Mesh.SetHalting(now, halts)
		b.node.Mesh.SetContended(contended)
	})
}

package backbone

import "trunkline/internal/sys/mono"

// SetHalting is mesh.Mesh.SetHalting.
func (b *Backbone) SetHalting(halts bool) {
	b.call(func(now mono.Time) { b.node.Mesh.SetHalting(now, halts) })
}

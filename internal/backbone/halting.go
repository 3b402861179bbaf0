package backbone

import (
	"time"

	"trunkline/internal/sys/mono"
)

// Recovering is mesh.Mesh.Recovering.
func (b *Backbone) Recovering() bool { return b.recovering.Load() }

// WatchStrain has mesh.Mesh.SetStrain told in each strainEvery.
func (b *Backbone) WatchStrain(strain func() (load float64, stopsPictures bool)) {
	b.call(func(mono.Time) { b.strain = strain })
}

const strainEvery = 100 * time.Millisecond

func (b *Backbone) readStrain(now mono.Time) {
	if b.strain != nil && now.Sub(b.strainAt) >= strainEvery {
		b.strainAt = now
		b.node.Mesh.SetStrain(b.strain())
	}
}

// SetHalting is mesh.Mesh.SetHalting and SetContended.
func (b *Backbone) SetHalting(halts, contended bool) {
	b.call(func(now mono.Time) {
		b.node.Mesh.SetHalting(now, halts)
		b.node.Mesh.SetContended(contended)
	})
}

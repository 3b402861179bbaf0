package backbone

import (
	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// Fault is mesh.Mesh.Fault.
func (b *Backbone) Fault() inspect.Fault {
	return read(b, func(mono.Time) inspect.Fault { return b.node.Mesh.Fault() })
}

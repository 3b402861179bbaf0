package backbone

import "trunkline/internal/base/cluster"

// ReachesOnLoop reports whether a path leads to a relay. Only a task of the backbone's loop may ask.
func (b *Backbone) ReachesOnLoop(id cluster.RelayID) bool { return b.node.Mesh.Reaches(id) }

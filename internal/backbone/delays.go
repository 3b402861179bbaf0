package backbone

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Delays is cascade.Node's.
func (b *Backbone) Delays(meeting string) map[protocol.SourceID]time.Duration {
	return read(b, func(mono.Time) map[protocol.SourceID]time.Duration { return b.node.Delays(meeting) })
}

// Delay is mesh.Mesh's.
func (b *Backbone) Delay(from cluster.RelayID) time.Duration {
	return read(b, func(mono.Time) time.Duration {
		if relay := b.node.Mesh.Relay(from); relay != nil {
			return b.node.Mesh.Delay(relay)
		}
		return 0
	})
}

// HomeOf is cascade.Node's.
func (b *Backbone) HomeOf(key media.SourceKey) cluster.RelayID {
	return read(b, func(mono.Time) cluster.RelayID { return b.node.HomeOf(key) })
}

package backbone

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// SendBulkSoon is SendBulk at the loop's next tick, so it costs no turn. It keeps the payload.
func (b *Backbone) SendBulkSoon(to cluster.RelayID, payload []byte) {
	b.mutex.Lock()
	b.inbox = append(b.inbox, input{call: func(now mono.Time) { b.node.Mesh.SendBulk(now, to, payload) }})
	b.mutex.Unlock()
	b.config.Loop.Nudge()
}

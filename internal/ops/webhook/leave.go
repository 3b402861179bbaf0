package webhook

import "trunkline/internal/sys/mono"

// HandedOver is reporter.Node's, as of the turn after the last call.
func (r *Reporter) HandedOver() bool {
	r.later(func(now mono.Time) { r.handedOver.Store(r.node.HandedOver(now)) })
	return r.handedOver.Load()
}

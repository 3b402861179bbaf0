package webhook

import (
	"cmp"

	"trunkline/internal/store/custody"
	"trunkline/internal/sys/mono"
)

// Custody waits for the turn that is under way.
func (r *Reporter) Custody() custody.State {
	r.turning.Lock()
	defer r.turning.Unlock()
	state := r.node.Custody(mono.Now())
	state.Failure = cmp.Or(r.runner.Failure(), r.streams.Failure())
	return state
}

// HandedOver is reporter.Node's, as of the turn after the last call.
func (r *Reporter) HandedOver() bool {
	r.later(func(now mono.Time) {
		r.visits.save(r.node.Streams)
		r.handedOver.Store(r.node.HandedOver(now))
	})
	return r.handedOver.Load()
}

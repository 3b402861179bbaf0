package relay

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
)

// inTouch is membership.InTouch for this relay, and false until it has links. Any goroutine may ask, and it does not block.
func (r *Relay) inTouch() bool {
	b := r.backbone.Load()
	if b == nil {
		return false
	}
	layout, away := b.Away()
	return membership.InTouch(layout, r.voters(), away)
}

// voters are those of the log of members, or those with which the file's relays will found it.
func (r *Relay) voters() []cluster.RelayID {
	if voters := r.members.View().Voters; len(voters) > 0 {
		return voters
	}
	return membership.FirstVoters(r.cluster.Load().Declared().Relays())
}

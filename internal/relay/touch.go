package relay

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
	"trunkline/internal/sys/mono"
)

// inTouch is membership.InTouch for this relay, and false until it has links. Any goroutine may ask, and it does not block.
func (r *Relay) inTouch() bool {
	b := r.backbone.Load()
	return b != nil && r.inTouchWithout(b.Away())
}

func (r *Relay) inTouchWithout(layout *cluster.Layout, away []cluster.RelayID) bool {
	return membership.InTouch(layout, r.voters(), slices.Concat(away, membership.Ceded(layout, cluster.IDOf(r.name), r.barred())))
}

func (r *Relay) barred() []cluster.RelayID {
	if b := r.backbone.Load(); b != nil {
		return b.Barred()
	}
	return nil
}

func (r *Relay) dead() []cluster.RelayID {
	if b := r.backbone.Load(); b != nil {
		return b.Dead()
	}
	return nil
}

func (r *Relay) mayBeRemoved(now mono.Time) bool { return now >= r.members.View().SureUntil }

// voters are those of the log of members, or those with which the file's relays will found it.
func (r *Relay) voters() []cluster.RelayID {
	if voters := r.members.View().Voters; len(voters) > 0 {
		return voters
	}
	return membership.FirstVoters(r.cluster.Load().Declared().Relays())
}

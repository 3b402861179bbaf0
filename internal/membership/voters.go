package membership

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	maxVoters = 5
	// A voter that has been silent for unsureAfter holds other changes of voters up. After replaceAfter it is removed.
	unsureAfter, replaceAfter = time.Second, 10 * time.Second
)

// chooseVoters spreads an odd number, or a pair, over the regions and then their zones. Among equals it takes the lowest cost.
func chooseVoters(relays []cluster.Relay, cost func(cluster.Relay) int) (voters []cluster.RelayID) {
	wanted := min(len(relays), maxVoters)
	if wanted == maxVoters-1 {
		wanted--
	}
	relays = slices.Clone(relays)
	inRegion, inZone := map[int]int{}, map[string]int{} // zones of one name may fail together in all regions
	for range wanted {
		next := slices.MinFunc(relays, func(a, b cluster.Relay) int {
			return cmp.Or(inRegion[a.Region]-inRegion[b.Region], inZone[a.Zone]-inZone[b.Zone], cost(a)-cost(b))
		})
		voters, relays = append(voters, next.ID), slices.DeleteFunc(relays, func(relay cluster.Relay) bool { return relay == next })
		inRegion[next.Region]++
		inZone[next.Zone]++
	}
	return voters
}

// tendVoters makes one change towards the best voters. It removes before it adds, since a new voter counts before it has recovered.
func (n *Node) tendVoters(now mono.Time, layout *cluster.Layout) {
	if n.config.Barred != nil && len(Ceded(n.layout, n.id, n.config.Barred())) > 0 {
		return // the other side is in touch by these voters, and this one cannot learn what it takes
	}
	l, voters, unsure := n.leader, n.log.Snapshot().Voters, false
	for _, id := range voters {
		heard := n.log.HeardAt(id)
		if id != n.id && now.Sub(max(heard, l.seated[id])) >= replaceAfter {
			l.failed[id] = now.Add(replaceAfter)
			n.log.SetVoter(now, id, false)
			return
		}
		unsure = unsure || id != n.id && (now.Sub(heard) >= unsureAfter || !n.reaches(id))
	}
	able := slices.DeleteFunc(n.saving(now, cluster.ActiveOf(layout.Relays())), func(relay cluster.Relay) bool {
		if !n.reaches(relay.ID) {
			delete(l.failed, relay.ID) // it may come back mended
		}
		return !n.reaches(relay.ID) || now < l.failed[relay.ID]
	})
	if unsure || len(able) == 0 {
		return
	}
	best := chooseVoters(able, func(relay cluster.Relay) int {
		if slices.Contains(voters, relay.ID) {
			return 0
		}
		return 1
	})
	surplus := slices.DeleteFunc(slices.Clone(voters), func(id cluster.RelayID) bool { return slices.Contains(best, id) })
	lacking := slices.DeleteFunc(slices.Clone(best), func(id cluster.RelayID) bool { return slices.Contains(voters, id) })
	switch {
	case len(lacking) > 0 && (len(voters) < len(best) || len(voters) == 1):
		n.log.SetVoter(now, lacking[0], true)
	case len(surplus) > 1 && surplus[0] == n.id: // the leader goes last
		n.log.SetVoter(now, surplus[1], false)
	case len(surplus) > 0:
		n.log.SetVoter(now, surplus[0], false)
	}
}

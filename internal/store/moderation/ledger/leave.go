package ledger

import (
	"slices"

	"trunkline/internal/config/cluster"
)

// HandedOver reports whether a relay that is leaving has nothing left that most of its keepers have not saved.
func (n *Node) HandedOver() bool {
	most := func(shelf int, have func(cluster.RelayID) bool) bool {
		keepers := n.keepers[shelf].Members()
		return 2*len(slices.DeleteFunc(slices.Clone(keepers), have)) < len(keepers)
	}
	for shelf := range n.held.all() {
		if !most(shelf, func(keeper cluster.RelayID) bool { return n.taken[keeper].has(shelf) }) {
			return false
		}
	}
	for _, l := range n.lodged {
		if !most(shelfOf(l.ruling.Meeting), func(keeper cluster.RelayID) bool { return slices.Contains(l.savedBy, keeper) }) {
			return false
		}
	}
	return !slices.ContainsFunc(n.pushes, func(p *push) bool { return p.saved < min(p.wanted, leastDisks) })
}

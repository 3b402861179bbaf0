package ledger

import (
	"slices"

	"trunkline/internal/config/cluster"
)

// HandedOver reports whether a relay that is leaving has nothing left that most of its replicas have not saved.
func (n *Node) HandedOver() bool {
	most := func(partition int, have func(cluster.RelayID) bool) bool {
		replicas := n.replicas[partition].Members()
		return 2*len(slices.DeleteFunc(slices.Clone(replicas), have)) < len(replicas)
	}
	for partition := range n.held.all() {
		if !most(partition, func(replica cluster.RelayID) bool { return n.taken[replica].has(partition) }) {
			return false
		}
	}
	for _, l := range n.lodged {
		if !most(partitionOf(l.ruling.Meeting), func(replica cluster.RelayID) bool { return slices.Contains(l.savedBy, replica) }) {
			return false
		}
	}
	return !slices.ContainsFunc(n.pushes, func(p *push) bool { return p.saved < min(p.wanted, leastDisks) })
}

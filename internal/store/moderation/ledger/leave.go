package ledger

import (
	"slices"

	"trunkline/internal/base/cluster"
)

// A relay that is leaving tells no issuer that it has saved a ruling. So it need only prove that its replicas have what it held
// when it began. It walks a replica's table: each of its rulings must be listed, or lie in the rest that both have alike.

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

// proof is what a leaver's pull must find.
type proof struct {
	held   []*line // when it began
	listed map[Question]Ruling
}

func (n *Node) newProof(part scope) *proof {
	if !n.leaving || part.meeting != "" {
		return nil
	}
	return &proof{slices.Clone(n.table.lines), map[Question]Ruling{}}
}

// proves reports whether a pull that has ended with an offer shows that the other's disk has all that it was about.
func (n *Node) proves(p *pull, last *message) bool {
	if p.proof == nil || !last.leaving {
		return p.offered == n.table.digestOf(p.scope, len(n.table.lines))
	}
	return !slices.ContainsFunc(p.proof.held, func(l *line) bool {
		if theirs, listed := p.proof.listed[l.Question]; listed {
			return new(merge(theirs, l.Ruling)).position() != theirs.position()
		}
		alike := len(last.rulings) == 0 && l.compare(p.before) < 0 && n.table.byQuestion[l.Question] == l
		return p.has(l.Meeting, l.partition) && !alike
	})
}

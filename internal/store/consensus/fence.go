package consensus

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// With one of three voters dead, a second that restarts hears only the third. That may have missed a commit by the other two.
// So the living fence the dead: they give it an incarnation that no process takes. It then counts for nothing until it has
// recovered, which it cannot do unknown to them. Once a leader that was elected under the fence has committed an entry, each
// of them has all that the dead one was counted for, and testifies in its place.
//
// Nothing rests on the death. A voter that is fenced while it runs recovers again.

// fenceBits are all set in such an incarnation.
const fenceBits = 1<<indexShift - 1

// fence is one such incarnation, and the first term whose leader is known to have had it.
type fence struct{ incarnation, term uint64 }

// Fence names relays whose processes have ended. It costs an election, so it acts only if one more restart would stop the log.
func (n *Node) Fence(now mono.Time, dead []cluster.RelayID) {
	voters, fenced := n.log.snapshot.Voters, incarnations{}
	for _, id := range dead {
		if id != n.config.Self && slices.Contains(voters, id) {
			fenced[id] = n.log.incarnations[id] | fenceBits
		}
	}
	if n.raft != nil && 2*len(fenced)+1 == len(voters) {
		n.learn(now, fenced)
	}
}

// noteFences takes the incarnations that a term's leader has. It knew them all before it stood.
func (n *Node) noteFences(term uint64, leaders incarnations) {
	maps.DeleteFunc(n.fences, func(id cluster.RelayID, f fence) bool { return f.incarnation != n.log.incarnations[id] })
	for id, incarnation := range leaders {
		if _, noted := n.fences[id]; !noted && incarnation&fenceBits == fenceBits {
			n.fences[id] = fence{incarnation, term}
		}
	}
}

// settledFences are those for which this relay can testify.
func (n *Node) settledFences() incarnations {
	settled := incarnations{}
	for id, f := range n.fences {
		if f.term <= n.log.snapshot.Term {
			settled[id] = f.incarnation
		}
	}
	return settled
}

// testifiedFor reports whether half of the other voters count, and each of those testifies for all the rest.
func (n *Node) testifiedFor(voters []cluster.RelayID) bool {
	var witnesses, rest []cluster.RelayID
	for _, id := range voters {
		if n.counts(id) {
			witnesses = append(witnesses, id)
		} else if id != n.config.Self {
			rest = append(rest, id)
		}
	}
	for _, witness := range witnesses {
		for _, id := range rest {
			if fenced := n.recovery.heard[witness].fences[id]; fenced == 0 || fenced != n.log.incarnations[id] {
				return false
			}
		}
	}
	return len(witnesses) >= len(rest)
}

package consensus

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// hurriedTries is how many campaigns wait only half as long, once the leader is known to be out of reach, or after a recovery.
const hurriedTries = 3

// Term is zero unless this relay leads, and its Snapshot has an entry of its own. No earlier leader can then commit anything more.
func (n *Node) Term() uint64 {
	if n.Leader() != n.config.Self || n.agreed.Term != n.log.term {
		return 0
	}
	return n.log.term
}

// LastIndex is that of the last proposal. It is committed once the Snapshot has that index in the same Term.
func (n *Node) LastIndex() uint64 { return n.log.lastIndex() }

// Suspect says that there is no path to the Leader. The voters then stand in turn, without waiting for its silence.
func (n *Node) Suspect(now mono.Time) {
	if leader := n.Leader(); leader != 0 && leader != n.config.Self {
		_ = n.raft.ForgetLeader() // a follower always can
		n.backEarlierCampaign(now)
		n.timers.hurried = hurriedTries
		n.takeReady(now)
	}
}

// Transfer asks another voter to take the lead. Nothing can be proposed until it has, or this relay names itself.
func (n *Node) Transfer(now mono.Time, to cluster.RelayID) {
	if n.Leader() == n.config.Self {
		n.raft.TransferLeader(uint64(to))
		n.takeReady(now)
	}
}

// Utmost is the state once all of this relay's entries are committed. It reports false unless this is one of just two voters,
// and so has every entry that is committed anywhere.
func (n *Node) Utmost() (state []byte, known bool) {
	if n.raft == nil || len(n.log.snapshot.Voters) != 2 || len(n.log.configurations()) != 1 {
		return nil, false
	}
	state = n.log.snapshot.State
	for _, entry := range n.log.entries {
		if len(entry.GetData()) > 0 {
			state = n.config.Apply(state, entry.GetIndex(), entry.GetData())
		}
	}
	return state, true
}

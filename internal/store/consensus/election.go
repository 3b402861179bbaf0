package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"trunkline/internal/sys/mono"
)

// Voters that recover side by side stand at the same instant, since each new incarnation restarts their campaigns.
// These rules only choose who goes on. Raft is safe with any choice.

// givesWay reports whether to answer a rival's pre-vote. Of two that have just stood, one withdraws: that with the older log, or else the later in turn.
func (n *Node) givesWay(now mono.Time, m *raftpb.Message) bool {
	if n.raft.BasicStatus().RaftState != raft.StatePreCandidate || now.Sub(n.timers.stoodAt) >= heartbeat || m.GetTerm() != n.log.term+1 {
		return true
	}
	if cmp.Or(n.compareRival(m), cmp.Compare(uint64(n.config.Self), m.GetFrom())) < 0 {
		_ = n.raft.Campaign() // the rival may have been recovering when it was asked
		n.takeReady(now)
		return false
	}
	n.startRaft(now)
	return true
}

// compareRival is compareLogs of a pre-vote's log and this one.
func (n *Node) compareRival(m *raftpb.Message) int {
	term, _ := n.log.Term(n.log.lastIndex())
	return cmp.Or(cmp.Compare(m.GetLogTerm(), term), cmp.Compare(m.GetIndex(), n.log.lastIndex()))
}

// backEarlierCampaign answers a voter that saw the leader go before this one did, and leaves it time to win. Then this one stands in turn.
func (n *Node) backEarlierCampaign(now mono.Time) {
	first, m := now, n.timers.unanswered
	if m != nil && now.Sub(n.timers.unansweredAt) < electionTimeout/2 && n.compareRival(m) >= 0 {
		_ = n.raft.Step(m)
		first = now.Add(heartbeat)
	}
	n.campaignInTurn(first)
}

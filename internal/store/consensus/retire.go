package consensus

import (
	"cmp"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// One of three voters that restarts cannot show that its disk is not rolled back, and so needs both others. If it stops in
// order, it tells one of them how far its log goes. Its next process then needs only that one, and a log that goes as far.
//
// No process in between can have counted. The other voter has no will, and can get no fence or change of voters committed
// without the holder. So that process would have recovered from the holder, which would know of its incarnation.

// will is a voter's state when it last counted.
type will struct{ incarnation, term, lastTerm, lastIndex uint64 }

func (w will) append(to pack.Writer) pack.Writer {
	return to.Uint(w.incarnation).Uint(w.term).Uint(w.lastTerm).Uint(w.lastIndex)
}

func readWill(r *pack.Reader) will { return will{r.Uint(), r.Uint(), r.Uint(), r.Uint()} }

// hasThreeVoters reports whether it has, with no change to come.
func (l *replica) hasThreeVoters() bool {
	return len(l.snapshot.Voters) == 3 && len(l.configurations()) == 1
}

// Retire ends this process's vote for good. Call it just before the relay stops.
func (n *Node) Retire(reaches func(cluster.RelayID) bool) {
	holders := slices.DeleteFunc(slices.Clone(n.log.snapshot.Voters), func(id cluster.RelayID) bool { return id == n.config.Self || !reaches(id) })
	if n.raft != nil && n.log.hasThreeVoters() && len(holders) > 0 {
		holder := slices.MaxFunc(holders, func(a, b cluster.RelayID) int { return cmp.Compare(n.HeardAt(a), n.HeardAt(b)) })
		lastTerm, _ := n.log.Term(n.log.lastIndex())
		datagram := will{n.incarnation, n.log.term, lastTerm, n.log.lastIndex()}.append(n.header(kindWill))
		n.config.Send(holder, datagram)
		n.config.Send(holder, datagram) // there is no later chance
	}
	n.raft, n.retired = nil, true
}

func (n *Node) receiveWill(now mono.Time, from cluster.RelayID, r *pack.Reader) {
	of, theirs := readHeader(r)
	if left := readWill(r); r.OK() && of.sameLog(n.log.snapshot.Version) {
		n.learn(now, theirs)
		if n.raft != nil && theirs[n.config.Self] == n.incarnation {
			n.wills[from] = left
		}
	}
}

// willOf is zero once the others have gone on, since they may have changed the voters.
func (n *Node) willOf(voter cluster.RelayID) will {
	if left := n.wills[voter]; n.log.hasThreeVoters() && n.log.snapshot.Index <= left.lastIndex {
		return left
	}
	return will{}
}

// meetsWill reports whether a log has all that this voter's last process was counted for.
func (n *Node) meetsWill(best *replica) bool {
	last := cmp.Or(n.recovery.succeeds, n.log.incarnations[n.config.Self])
	lastTerm, _ := best.Term(best.lastIndex())
	return best.hasThreeVoters() && slices.ContainsFunc(best.snapshot.Voters, func(id cluster.RelayID) bool {
		if !n.counts(id) {
			return false
		}
		left := n.recovery.heard[id].will
		return left.incarnation != 0 && left.incarnation == last && cmp.Or(cmp.Compare(lastTerm, left.lastTerm), cmp.Compare(best.lastIndex(), left.lastIndex)) >= 0
	})
}

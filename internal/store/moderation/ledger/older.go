package ledger

import (
	"slices"

	"trunkline/internal/base/cluster"
)

// ActsOnCuts is what relays state as their last topic, from the release on which leaves cuts out of recordings.
const ActsOnCuts = Cast

// Older names the relays whose last message showed a release that decides without the log. Each relay writes to all others as it starts.
func (n *Node) Older() (names []string) {
	for _, id := range n.older {
		if relay, found := n.config.Layout.Find(id); found {
			names = append(names, relay.Name)
		}
	}
	return names
}

// NotKnownToAct names the relays that have stated an earlier topic, or have not been heard at all since this one's start.
func (n *Node) NotKnownToAct(on Topic) (names []string) {
	for _, id := range n.others {
		if relay, found := n.config.Layout.Find(id); found && n.releases.Get(id) < on {
			names = append(names, relay.Name)
		}
	}
	return names
}

func (n *Node) hearRelease(from cluster.RelayID, topics Topic) {
	n.releases.Set(from, topics)
	if i := slices.Index(n.older, from); i < 0 && topics < Missed {
		n.older = append(n.older, from)
	} else if i >= 0 && topics >= Missed {
		n.older = slices.Delete(n.older, i, i+1)
	}
}

// doubtedOlder picks one to ask again, in case the news of its upgrade was lost.
func (n *Node) doubtedOlder() []cluster.RelayID {
	n.older = slices.DeleteFunc(n.older, func(id cluster.RelayID) bool { return !slices.Contains(n.others, id) })
	if len(n.older) == 0 {
		return nil
	}
	return []cluster.RelayID{n.pick(n.older)}
}

// shutsOut reports whether a relay is to get no rulings. Without them it admits nobody.
func (n *Node) shutsOut(relay cluster.RelayID) bool {
	needs, release := n.config.NeedsUpgrade, n.releases.Get(relay)
	return needs != nil && release < ActsOnCuts && slices.ContainsFunc(n.table.lines, func(l *line) bool { return needs(l.Ruling, release) })
}

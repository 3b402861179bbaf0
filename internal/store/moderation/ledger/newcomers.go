package ledger

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A relay that joins or returns can serve before a ruling's issuer has heard of it. So each receipt gives the newest
// roster that its sender knows of, and a push is complete only once it has gone to every relay of that roster.

// newcomers stands among the unreached for the relays of a roster that has not come.
const newcomers = "(new relays)"

// rosterAhead is the roster of a relay that has lately pulled from this one, and may serve on its word.
type rosterAhead struct {
	index uint64
	until mono.Time
}

func (n *Node) hearRoster(now mono.Time, from cluster.RelayID, index uint64) {
	if index >= n.newestRoster() && !slices.Contains(n.others, from) {
		n.ahead = rosterAhead{index, now.Add(pullPatience)}
	}
}

func (n *Node) newestRoster() uint64 {
	if n.table.now < n.ahead.until {
		return max(n.ahead.index, n.config.Layout.Roster)
	}
	return n.config.Layout.Roster
}

func (n *Node) lacksRoster(p *push) bool { return p.roster > n.config.Layout.Roster }

// widenPushes adds the relays that a new layout has brought.
func (n *Node) widenPushes() {
	for _, p := range n.pushes {
		for _, relay := range n.others {
			if !slices.Contains(p.targets, relay) {
				p.targets, p.missing, p.sendAt = append(slices.Clip(p.targets), relay), append(p.missing, relay), 0
			}
		}
	}
}

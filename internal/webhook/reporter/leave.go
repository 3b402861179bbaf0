package reporter

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// While relays leave, a majority must be one of all relays, and also one of those that stay. So it meets the majorities
// from before and after. A relay stays until the outbox has been saved by such a majority, under a reporter that stays if any can.

// counted leaves out the relays that have yet to join, or have left, and puts those that are leaving last.
func counted(relays []cluster.Relay) []cluster.Relay {
	leaving := slices.DeleteFunc(slices.Clone(relays), func(relay cluster.Relay) bool { return relay.Stage != cluster.Leaving })
	return append(cluster.ActiveOf(relays), leaving...)
}

// majorityOf has the first of all break a tie.
func majorityOf(relays, all []cluster.Relay) bool {
	return 2*len(relays) > len(all) || 2*len(relays) == len(all) && (len(all) == 0 || placeOf(relays, all[0].ID) >= 0)
}

// handOver is what a leaving relay's outbox was when it began, and who has saved that or a later one.
type handOver struct {
	version uint64
	holders map[cluster.RelayID]holding
	askAt   mono.Time
}

// HandedOver reports whether a relay that is leaving has no outbox or fact that those who stay still need. Call it until then.
func (n *Node) HandedOver(now mono.Time) bool {
	staying := cluster.ActiveOf(n.relays)
	if n.dormant || n.config.Passive && len(n.mayReport(n.reachable)) == 0 {
		return true
	}
	if n.relays == nil || n.office != nil && len(n.mayReport(staying)) > 0 || placeOf(staying, n.config.Self) >= 0 {
		return false
	}
	if n.handOver == nil {
		n.handOver = &handOver{version: n.outbox.Version, holders: map[cluster.RelayID]holding{}}
	}
	h := n.handOver
	lacking := slices.DeleteFunc(slices.Clone(staying), func(relay cluster.Relay) bool {
		return h.holders[relay.ID].version >= h.version && !h.holders[relay.ID].unsaved
	})
	if now >= h.askAt {
		h.askAt = now.Add(tick)
		for _, relay := range lacking {
			n.ask(now, relay.ID, offer{edition: noOutboxWanted}, func(_ mono.Time, theirs *reply) {
				if theirs != nil && !theirs.Blank {
					h.holders[relay.ID] = theirs.holding()
				}
			})
		}
	}
	have, saved := n.holders(h.holders, h.version)
	have, saved = cluster.ActiveOf(have), cluster.ActiveOf(saved)
	return n.Streams.HandedOver(now) && (h.version == 0 || majorityOf(saved, staying) || len(saved) > 0 && len(have) == len(staying))
}

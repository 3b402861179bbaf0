package stream

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// Hurry lifts Config.Trickle for a time.
func (n *Node) Hurry(until mono.Time) { n.hurryUntil = max(n.hurryUntil, until) }

// gapFor is the least time between two requests to a peer. A region with no whole copy catches up at full speed.
func (n *Node) gapFor(now mono.Time, p *peer) time.Duration {
	if n.config.Trickle && !p.local && now >= n.hurryUntil && n.regionIsWhole() {
		return batchFor
	}
	return leastGap
}

func (n *Node) regionIsWhole() bool {
	for _, p := range n.peers.All() {
		if p.local && p.whole {
			return true
		}
	}
	return n.whole
}

// RegionHeads lists a replica's records of a topic that other regions may lack: those whose writer is in none of them.
func (n *Node) RegionHeads(name string) []Head {
	if !n.place.keeps {
		return nil
	}
	return slices.DeleteFunc(n.Heads(name), func(head Head) bool {
		writer, listed := n.place.layout.Find(head.Relay)
		return head.End == head.First || listed && writer.Region != n.place.region
	})
}

package stream

import "slices"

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

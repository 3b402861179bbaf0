package cascade

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Delays has, for each source of a meeting whose home is in reach, about how long its packets take from there.
func (n *Node) Delays(meeting string) map[protocol.SourceID]time.Duration {
	delays := map[protocol.SourceID]time.Duration{}
	if m := n.meetings.Get(meeting); m != nil {
		for _, e := range m.entries.All() {
			if e.key.kind == sourceEntry && n.Mesh.Reachable(e.home) {
				delays[e.ID] = n.Mesh.Delay(e.home)
			}
		}
	}
	return delays
}

// HomeOf is the relay of a source's sender, or zero if it is not listed.
func (n *Node) HomeOf(key media.SourceKey) cluster.RelayID {
	if s := n.sources.Get(key); s != nil && s.entry != nil {
		return s.entry.home.ID
	}
	return 0
}

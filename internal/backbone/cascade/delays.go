package cascade

import (
	"time"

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

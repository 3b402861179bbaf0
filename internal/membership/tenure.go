package membership

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// The leader removes a relay that has joined once it has been away for DeadAfter, unless its whole region is.
// That relay is not told, so it must stop answering for sessions before then, as if its lease had run out.

const tenureSpan = DeadAfter - 30*time.Second

// tenure is how long a relay knows that it has not been removed.
type tenure struct {
	until mono.Time
	// Paths may be stale until believedAt, since the relay has stood still.
	lookedAt, believedAt mono.Time
}

// SureUntil is when this relay may have been removed without its knowledge, at the earliest, less some slack.
func (n *Node) SureUntil() mono.Time {
	if n.config.Self.Listed {
		return mono.Never
	}
	return n.tenure.until
}

func (n *Node) renewTenure(now mono.Time) {
	t := &n.tenure
	if t.lookedAt != 0 && now.Sub(t.lookedAt) > idleLook+cluster.NoticeWithin {
		t.believedAt = now.Add(cluster.NoticeWithin)
	}
	t.lookedAt = now
	var away []cluster.RelayID
	for _, relay := range n.layout.Relays() {
		if relay.Stage < cluster.Left && !n.reaches(relay.ID) {
			away = append(away, relay.ID)
		}
	}
	self, _ := n.layout.Find(n.id)
	lacksRegion := slices.ContainsFunc(n.layout.Regions[self.Region].Relays, func(relay cluster.Relay) bool { return slices.Contains(away, relay.ID) })
	if now >= t.believedAt && (!lacksRegion || InTouch(n.layout, n.log.Snapshot().Voters, away)) {
		t.until = now.Add(tenureSpan)
	}
}

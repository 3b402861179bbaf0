package reporter

import (
	"trunkline/internal/store/custody"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
)

// Custody leaves the Failure to whoever has the disk. A relay with no outbox is behind only while a reporter can give it one.
func (n *Node) Custody(now mono.Time) (state custody.State) {
	if n.dormant {
		return state
	}
	state.Behind = !n.Streams.CaughtUp() || n.votes.Blank && (n.election != nil && n.election.decided || n.outlook.offeredAt != 0 && now.Sub(n.outlook.offeredAt) <= n.quietSpan())
	if n.votes.Blank {
		state.Thin = "it has no copy yet of the webhook events that wait"
	}
	return state
}

// Tends reports whether this relay is to post what a stream holds. That is its writer's task, and the reporter's once the writer has gone.
func (n *Node) Tends(id stream.ID) bool {
	p := n.peers[id.Relay]
	return id.Relay == n.config.Self || n.office != nil && (p == nil || !p.inReach || p.newest.Boot != 0 && p.newest.Boot != id.Boot)
}

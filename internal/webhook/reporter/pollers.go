package reporter

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// A relay of the release before facts writes none, and polls the others instead. While one is in reach, the rest decline, so it reports.
// It takes some seconds to stand in. So that nothing passes unseen meanwhile, the first relay writes facts on behalf of those that poll.

const mirrorEvery = time.Second

// poller is a relay in reach that is known to poll, or zero.
func (n *Node) poller() cluster.RelayID {
	for _, relay := range n.reachable {
		if p := n.peers[relay.ID]; p != nil && p.polls {
			return relay.ID
		}
	}
	return 0
}

// probePollers asks them in turn, until one has not been upgraded.
func (n *Node) probePollers(now mono.Time) {
	if poller := n.poller(); poller != 0 {
		n.probe(now, poller, func(now mono.Time, _ *reply) {
			if n.poller() != poller {
				n.probePollers(now)
			}
		})
	}
}

// nudgePoller nudges whichever relay may be the reporter. A poller that has missed this one's restart would keep its last answer.
func (n *Node) nudgePoller() {
	for place, relay := range n.reachable {
		if (place == 0 || relay.ID == n.outlook.heard.id) && relay.ID != n.config.Self {
			n.config.Nudge(relay.ID)
		}
	}
}

func (n *Node) tendPollers(now mono.Time) {
	if n.outbox.Table == nil {
		n.nudgePoller()
		n.recorder.NotePolled(n.wall(now), n.outbox.has)
	}
	for _, relay := range n.relays {
		switch p := n.peers[relay.ID]; {
		case p == nil:
		case p.polls && p.inReach && n.outlook.first:
			if now.Sub(p.mirroredAt) >= mirrorEvery {
				p.mirroredAt = now
				n.config.Inspect(relay)
			}
		case p.mirroredAt != 0:
			p.mirroredAt = 0
			n.recorder.Mirror(n.wall(now), relay.ID, nil, true)
		}
	}
}

// Inspected gives the answer to Config.Inspect.
func (n *Node) Inspected(now mono.Time, relay cluster.RelayID, presences []inspect.Presence) {
	if n.peer(now, relay).mirroredAt != 0 {
		n.recorder.Mirror(n.wall(now), relay, presences, false)
	}
}

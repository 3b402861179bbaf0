package reporter

import (
	"errors"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

// A passive relay has no receiver, as while the setting is being added or taken out. It does all but report.
// It is dormant, and writes nothing, until a relay that has a receiver asks it something, and again once none has.

var errDormant = errors.New("no relay is known to have a webhook")

func (n *Node) appendFact(record []byte) error {
	if n.dormant {
		return errDormant
	}
	return n.Streams.Append(facts.Topic, record)
}

func (n *Node) wake(now mono.Time) {
	if n.dormant {
		n.dormant, n.tickAt, n.outlook.heard.at = false, now, now
		n.noteRecorded(n.recorder.Flush(n.wall(now)))
	}
}

// mayReport leaves out this relay, and those that have said that they are passive.
func (n *Node) mayReport(relays []cluster.Relay) []cluster.Relay {
	return slices.DeleteFunc(slices.Clone(relays), func(relay cluster.Relay) bool {
		return relay.ID == n.config.Self || n.peers[relay.ID] != nil && n.peers[relay.ID].passive
	})
}

// doze is a passive relay's tick. While it hears no reporter, it asks who could still be one.
func (n *Node) doze(now mono.Time) {
	n.dormant = len(n.mayReport(n.relays)) == 0 && now.Sub(n.outlook.heard.at) > n.quietSpan()
	if near := n.mayReport(n.reachable); len(near) > 0 && n.followed(now).ID == 0 {
		n.probe(now, near[n.config.Random.IntN(len(near))].ID, func(mono.Time, *reply) {})
	}
}

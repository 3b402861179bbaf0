package activity

import (
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
)

// Each relay judges votes and posts by its own board. So new rules, or a poll's closing, are acknowledged only when every
// relay in reach has said that it goes by them.

// roundWait is how long that waits for a relay that hangs, or is of an older release.
const roundWait = 700 * time.Millisecond

// round asks the relays whether they have a request's record.
type round struct {
	unheard      []cluster.RelayID
	askAt, until mono.Time
}

func (n *Node) newRound() *round {
	c := &round{until: n.now.Add(roundWait)}
	for _, relay := range n.reachable {
		if relay.ID != n.config.Self {
			c.unheard = append(c.unheard, relay.ID)
		}
	}
	return c
}

// askRound returns when it is next due, or zero once the request's round is over.
func (r *room) askRound(q *request) mono.Time {
	n, c := r.node, q.round
	if c == nil || len(c.unheard) == 0 || n.now >= min(c.until, q.due) {
		return 0
	}
	if n.now >= c.askAt {
		c.askAt = n.now.Add(remindEvery / 2)
		for _, relay := range c.unheard {
			n.config.Send(relay, pack.Writer{kindAskHeld}.Text(r.topic).Uint(uint64(q.cursor)).Uint(n.boot))
		}
	}
	return min(c.askAt, q.due)
}

// receiveAskHeld answers at once if the relay has no board, since a new one catches up first.
func (n *Node) receiveAskHeld(from cluster.RelayID, fields *pack.Reader) {
	topic, cursor, boot := fields.Text(), fields.Uint(), fields.Uint()
	holds := func(h stream.Head) bool { return h.Relay == from && h.Boot == boot && h.End >= stream.Cursor(cursor) }
	if fields.OK() && (n.rooms.Get(topic) == nil || slices.ContainsFunc(n.streams.Heads(topic), holds)) {
		n.config.Send(from, pack.Writer{kindHeld}.Text(topic).Uint(cursor))
	}
}

func (n *Node) receiveHeld(from cluster.RelayID, fields *pack.Reader) {
	r, cursor := n.rooms.Get(fields.Text()), stream.Cursor(fields.Uint())
	if r == nil {
		return
	}
	for _, q := range r.saving {
		if q.round != nil && q.cursor <= cursor {
			q.round.unheard = slices.DeleteFunc(q.round.unheard, func(id cluster.RelayID) bool { return id == from })
		}
	}
}

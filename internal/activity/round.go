package activity

import (
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
)

// Records take time to spread, and each relay goes by its own board. So some requests ask every relay in reach.
// New rules, or a poll's closing, are acknowledged once all have them. An export waits for what all have written.

// roundWait is how long a request waits for a relay that hangs, or is of an older release.
const roundWait = 700 * time.Millisecond

// round is such a question. A relay answers once it holds the request's record, if there is one, and says how far it has written.
type round struct {
	number       uint64
	unheard      []cluster.RelayID
	written      []stream.Head
	generation   uint64 // the meeting's latest that any has named
	askAt, until mono.Time
	insists      bool // after until, it still waits for those in reach
}

func (n *Node) newRound() *round {
	_, reachable, _ := n.config.Reach() // a cut may have healed since the last look
	c := &round{number: n.config.Random.Uint64(), until: n.now.Add(roundWait)}
	for _, relay := range reachable {
		if relay.ID != n.config.Self {
			c.unheard = append(c.unheard, relay.ID)
		}
	}
	return c
}

// spread holds a request's ack until every relay in reach has its record.
func (n *Node) spread(q *request) {
	q.round = n.newRound()
	q.round.insists = true
}

func (n *Node) awaits(c *round) bool {
	return c != nil && c.insists && slices.ContainsFunc(n.reachable, func(relay cluster.Relay) bool { return slices.Contains(c.unheard, relay.ID) })
}

// askRound returns when it is next due, or zero once the request's round is over.
func (r *room) askRound(q *request) mono.Time {
	n, c := r.node, q.round
	if c == nil || len(c.unheard) == 0 || n.now >= q.due || n.now >= c.until && !n.awaits(c) {
		return 0
	}
	if n.now >= c.askAt {
		c.askAt = n.now.Add(remindEvery / 2)
		for _, relay := range c.unheard {
			n.config.Send(relay, pack.Writer{kindRound}.Text(r.topic).Uint64(c.number).Uint(n.boot).Uint(uint64(q.cursor)))
		}
	}
	return min(c.askAt, q.due)
}

// hasAll reports whether the board has what all relays in reach had written when a request first asked, or has no room for it.
func (r *room) hasAll(q *request) bool {
	if q.round == nil {
		q.round = r.node.newRound()
	}
	lacks := func(head stream.Head) bool { return !r.node.holds(head) }
	return r.askRound(q) == 0 && (!slices.ContainsFunc(q.round.written, lacks) || r.node.streams.Fullness(r.topic) >= 1)
}

// endOf is zero for a stream that is unknown or empty.
func (n *Node) endOf(id stream.ID) stream.Cursor {
	for _, head := range n.streams.Heads(id.Topic) {
		if head.ID == id && head.End > head.First {
			return head.End
		}
	}
	return 0
}

func (n *Node) holds(wanted stream.Head) bool {
	covers := func(head stream.Head) bool { return head.ID == wanted.ID && head.End >= wanted.End }
	return wanted.End == 0 || slices.ContainsFunc(n.streams.Heads(wanted.Topic), covers)
}

func readRound(from cluster.RelayID, fields *pack.Reader) (number uint64, head stream.Head) {
	head.Relay, head.Topic, number, head.Boot, head.End = from, fields.Text(), fields.Uint64(), fields.Uint(), stream.Cursor(fields.Uint())
	return number, head
}

// receiveRound answers at once if the relay has no board, since a new one catches up first.
func (n *Node) receiveRound(from cluster.RelayID, fields *pack.Reader) {
	number, head := readRound(from, fields)
	if fields.OK() && (n.rooms.Get(head.Topic) == nil || n.holds(head)) {
		own := n.endOf(stream.ID{Topic: head.Topic, Relay: n.config.Self, Boot: n.boot})
		var generation uint64
		if n.config.Generation != nil {
			generation = n.config.Generation(meetingOf(head.Topic).Name)
		}
		n.config.Send(from, pack.Writer{kindRoundAnswer}.Text(head.Topic).Uint64(number).Uint(n.boot).Uint(uint64(own)).Uint(generation))
	}
}

func (n *Node) receiveRoundAnswer(from cluster.RelayID, fields *pack.Reader) {
	number, head := readRound(from, fields)
	r := n.rooms.Get(head.Topic)
	if r == nil {
		return
	}
	for _, q := range slices.Concat(r.waiting, r.saving) {
		if c := q.round; c != nil && c.number == number {
			c.unheard, c.written = slices.DeleteFunc(c.unheard, func(id cluster.RelayID) bool { return id == from }), append(c.written, head)
			c.generation = max(c.generation, fields.Uint())
		}
	}
}

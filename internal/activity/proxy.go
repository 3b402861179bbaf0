package activity

import (
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A stream names its writer, and the records of visits say who was on that relay. So an anonymous question is written by
// any relay in reach, drawn by lot, which keeps no note of where it came from.

const (
	remindEvery = 200 * time.Millisecond
	// redrawAfter is how many datagrams a relay gets before another is drawn. It may hang, or be of an older release.
	redrawAfter = 3
)

// proxy is a record that another relay is asked to write.
type proxy struct {
	number   uint64
	datagram []byte
	relay    cluster.RelayID
	tries    int
	remindAt mono.Time
	written  bool
}

// errand is such a record, at the relay that writes it.
type errand struct {
	from   cluster.RelayID
	topic  string
	number uint64
}

func (r *room) newProxy(record *board.Record) *proxy {
	number := r.node.config.Random.Uint64()
	return &proxy{number: number, datagram: pack.Writer{kindWrite}.Text(r.topic).Uint64(number).Fixed(record.Encode())}
}

// remind sends a proxy's datagram if that is due, and returns when it next is.
func (r *room) remind(p *proxy) mono.Time {
	n := r.node
	if p == nil || len(n.reachable) == 0 {
		return mono.Never
	}
	if n.now >= p.remindAt {
		if p.tries%redrawAfter == 0 {
			p.relay = n.reachable[n.config.Random.IntN(len(n.reachable))].ID
		}
		p.tries, p.remindAt = p.tries+1, n.now.Add(remindEvery)
		n.config.Send(p.relay, p.datagram)
	}
	return p.remindAt
}

func (n *Node) receiveWrite(from cluster.RelayID, r *pack.Reader) {
	e := errand{from, r.Text(), r.Uint64()}
	if !r.OK() || n.errands.Get(e) != 0 {
		return
	}
	if cursor, err := n.streams.Commit(e.topic, r.Rest()); err == nil {
		n.errands.Set(e, cursor)
	}
}

func (n *Node) finishErrands() {
	for e, cursor := range n.errands.All() {
		if n.streams.Committed(e.topic, cursor) {
			n.errands.Delete(e)
			n.config.Send(e.from, pack.Writer{kindWritten}.Text(e.topic).Uint64(e.number))
		}
	}
}

func (n *Node) receiveWritten(fields *pack.Reader) {
	r, number := n.rooms.Get(fields.Text()), fields.Uint64()
	if r == nil {
		return
	}
	for _, q := range r.saving {
		if q.proxy != nil && q.proxy.number == number {
			q.proxy.written = true
		}
	}
}

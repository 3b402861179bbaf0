package activity

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
)

// Records take time to spread, and each relay goes by its own board. So some requests ask every relay in reach.
// New rules, or a poll's closing, are acknowledged once all have them. An export waits for all that any of them holds.

// roundWait is how long a request waits for a relay that hangs.
const roundWait = 700 * time.Millisecond

// listWait is how long a listing waits for a relay that stays in reach. Its datagrams go behind media on each trunk.
const listWait = 3 * time.Second

// These keep a datagram within its size.
const headsPerAnswer, mostNamedAway = 40, 128

// round is such a question. A relay answers once it holds the request's record, if there is one, and says how far it has written.
type round struct {
	number              uint64
	layout              *cluster.Layout
	unheard             []cluster.RelayID
	away                []cluster.RelayID
	forgot              []cluster.RelayID // those that have answered, and could name no generation
	listing             *listing          // nil unless it asks what they hold
	generation          uint64            // the meeting's latest that any has named
	began, askAt, until mono.Time
	insists             bool      // after until, it still waits for those in reach
	partedAt            mono.Time // when the last of those away went, if it insists
}

// listing is what relays hold of a topic.
type listing struct {
	ends  map[stream.ID]stream.Cursor // of those that are still to be fetched
	parts map[cluster.RelayID]map[uint64]bool
}

func (n *Node) newRound() *round {
	layout, reachable, _ := n.config.Reach() // a partition may have healed since the last look
	c := &round{number: n.config.Random.Uint64(), layout: layout, began: n.now, until: n.now.Add(roundWait)}
	if layout == nil {
		return c
	}
	n.lookAtTouch(layout, reachable)
	c.away = slices.Clone(n.touch.away)
	for _, relay := range reachable {
		if relay.ID != n.config.Self {
			c.unheard = append(c.unheard, relay.ID)
		}
	}
	return c
}

// unreached names the relays that have not answered a round.
func (n *Node) unreached(c *round) (names []string) {
	layout, _, _ := n.config.Reach()
	for _, relay := range cmp.Or(layout, new(cluster.Layout)).Relays() {
		if slices.Contains(c.away, relay.ID) || slices.Contains(c.unheard, relay.ID) {
			names = append(names, relay.Name)
		}
	}
	return names
}

func (n *Node) awaits(c *round) bool {
	return c != nil && (c.insists || c.listing != nil && n.now.Sub(c.began) < listWait) &&
		slices.ContainsFunc(n.reachable, func(relay cluster.Relay) bool { return slices.Contains(c.unheard, relay.ID) })
}

// askRound returns when it is next due, or zero once the request's round is over.
func (r *room) askRound(q *request) mono.Time {
	n, c := r.node, q.round
	if c != nil && c.insists { // one that is back so soon may never have known that it was away
		c.away = slices.DeleteFunc(c.away, func(id cluster.RelayID) bool {
			back := !slices.Contains(n.touch.away, id)
			if back {
				c.unheard = append(c.unheard, id)
			}
			return back
		})
	}
	if c == nil || len(c.unheard) == 0 || n.now >= q.due || n.now >= c.until && !n.awaits(c) {
		return 0
	}
	if n.now >= c.askAt {
		c.askAt = n.now.Add(remindEvery / 2)
		if c.listing != nil { // or repeats would fill a slow trunk
			c.askAt = c.askAt.Add(n.now.Sub(c.began) / 2)
		}
		question := pack.Writer{kindRound}.Text(r.topic).Uint64(c.number).Uint(n.boot).Uint(uint64(q.cursor)).Bool(c.listing != nil)
		if c.listing != nil && len(c.away) <= mostNamedAway {
			question = question.Uint(uint64(len(c.away)))
			for _, id := range c.away {
				question = question.Uint32(uint32(id))
			}
		}
		for _, relay := range c.unheard {
			n.config.Send(relay, question)
		}
	}
	return min(c.askAt, q.due)
}

// hasAll reports whether the board has what all relays in reach held when a request first asked, or has no room for it.
func (r *room) hasAll(q *request) bool {
	if q.round == nil {
		q.round = r.node.newRound()
		q.round.listing = &listing{ends: map[stream.ID]stream.Cursor{}, parts: map[cluster.RelayID]map[uint64]bool{}}
	}
	lacking := q.round.listing.ends
	for _, head := range r.node.streams.Heads(r.topic) {
		if head.End >= lacking[head.ID] {
			delete(lacking, head.ID)
		}
	}
	return r.askRound(q) == 0 && (len(lacking) == 0 || r.node.streams.Fullness(r.topic) >= 1)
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

// receiveRound answers once the board has the asker's record, and the stream has all that was taken before that.
func (n *Node) receiveRound(from cluster.RelayID, fields *pack.Reader) {
	number, head := readRound(from, fields)
	switch r := n.rooms.Get(head.Topic); {
	case !fields.OK(), r != nil && !n.holds(head):
		return
	case r == nil && !n.holds(head):
		n.unfetched[head.Topic] = append(n.unfetched[head.Topic], unfetched{head, n.now})
		if len(n.touch.away) > 1 { // the cut may move, and leave this relay with those who have missed it
			n.room(n.now, head.Topic)
		}
	case r != nil && r.current:
		r.fold(head.ID, false)
		if r.batchBy != 0 {
			r.commit()
		}
	}
	own := n.endOf(stream.ID{Topic: head.Topic, Relay: n.config.Self, Boot: n.boot})
	answer := pack.Writer{kindRoundAnswer}.Text(head.Topic).Uint64(number).Uint(n.boot).Uint(uint64(own)).Uint(n.testimonyOn(head.Topic))
	if lists := fields.Bool(); !lists {
		n.config.Send(from, answer)
		return
	}
	if n.terminal { // it lists more once a writer is lost
		n.lookAgain()
	}
	heads := n.streams.HeadsFor(head.Topic, from, readReach(fields))
	parts := len(heads)/headsPerAnswer + 1
	answer = answer.Byte(0).Uint(uint64(parts)) // the byte is unused
	for part := range parts {
		w := slices.Clip(answer).Uint(uint64(part))
		for _, h := range heads[part*headsPerAnswer : min(len(heads), (part+1)*headsPerAnswer)] {
			w = w.Uint32(uint32(h.Relay)).Uint(h.Boot).Uint(uint64(h.End))
		}
		n.config.Send(from, w)
	}
}

// readReach reports which relays the asker of a listing is known to reach. A terminal region names their streams too,
// since a writer that has lost its disk may have yet to get them back.
func readReach(fields *pack.Reader) func(cluster.RelayID) bool {
	said := fields.More()
	var away []cluster.RelayID
	for range fields.Count() {
		away = append(away, cluster.RelayID(fields.Uint32()))
	}
	return func(id cluster.RelayID) bool { return said && !slices.Contains(away, id) }
}

func (n *Node) receiveRoundAnswer(from cluster.RelayID, fields *pack.Reader) {
	number, head := readRound(from, fields)
	r := n.rooms.Get(head.Topic)
	if r == nil {
		return
	}
	for _, q := range slices.Concat(r.waiting, r.saving) {
		if c := q.round; c != nil && c.number == number && slices.Contains(c.unheard, from) {
			if named := fields.Uint(); named == 0 && !slices.Contains(c.forgot, from) {
				c.forgot = append(c.forgot, from)
			} else {
				c.generation = max(c.generation, named)
			}
			if c.listing == nil || c.listing.take(head, fields) {
				c.unheard = slices.DeleteFunc(c.unheard, func(id cluster.RelayID) bool { return id == from })
			}
		}
	}
}

// take reads one part of the answer of the relay that writes a stream. It reports whether all have come.
func (l *listing) take(own stream.Head, fields *pack.Reader) bool {
	note := func(id stream.ID, end stream.Cursor) {
		if end > l.ends[id] {
			l.ends[id] = end
		}
	}
	note(own.ID, own.End)
	_, parts, part := fields.Byte(), fields.Uint(), fields.Uint()
	for fields.More() {
		note(stream.ID{Topic: own.Topic, Relay: cluster.RelayID(fields.Uint32()), Boot: fields.Uint()}, stream.Cursor(fields.Uint()))
	}
	if l.parts[own.Relay] == nil {
		l.parts[own.Relay] = map[uint64]bool{}
	}
	l.parts[own.Relay][part] = true
	return uint64(len(l.parts[own.Relay])) >= parts
}

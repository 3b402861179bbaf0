package activity

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A relay sends its clients' reactions to its region's first replica, as counts. That adds them up, and floods the sum over
// the trunks. It adds the other regions' sums to its own, and tells its region. So a trunk carries one sum for each
// region, however many react. A count that is lost is not sent again.

const (
	passEvery = 300 * time.Millisecond
	// floodSpan is how long a sum is known when it comes by another way.
	floodSpan = 10 * time.Second
	// fullDatagram leaves room for one more meeting's counts.
	fullDatagram = 900
)

// The ways that counts go. Each datagram has one, a number that tells floods apart, and then topics with their counts.
const (
	toReplica = iota
	overTrunks
	toRegion
)

type counts [len(protocol.Reactions)]uint32

func (c counts) plus(more counts) counts {
	for i := range c {
		c[i] += more[i]
	}
	return c
}

func (c counts) byName() map[protocol.Reaction]int {
	named := map[protocol.Reaction]int{}
	for i, count := range c {
		if count > 0 {
			named[protocol.Reactions[i]] = int(count)
		}
	}
	return named
}

// sums has counts by topic.
type sums struct{ ordered.Map[string, counts] }

func (s *sums) add(topic string, c counts) { s.Set(topic, s.Get(topic).plus(c)) }

type reactions struct {
	// own are of this relay, or of its region if it is the first replica. all are for that region's clients.
	own, all sums
	passAt   mono.Time
	flooded  map[uint64]mono.Time
}

func (r *room) react(q *request) *refusal {
	i := slices.Index(protocol.Reactions[:], q.Reaction)
	if i < 0 {
		return refuse(protocol.BadRequest, "the reaction is one of %v", protocol.Reactions)
	}
	why := r.spend(q, useReaction)
	if why == nil && !q.who.Backstage {
		var one counts
		one[i] = 1
		r.node.reactions.own.add(r.topic, one)
	}
	return why
}

func (n *Node) passReactions() mono.Time {
	s := &n.reactions
	if s.own.Len()+s.all.Len() == 0 {
		return mono.Never
	}
	if n.now < s.passAt {
		return s.passAt
	}
	s.passAt = n.now.Add(passEvery)
	maps.DeleteFunc(s.flooded, func(_ uint64, at mono.Time) bool { return n.now.Sub(at) > floodSpan })
	first, near, far := n.streams.Tree()
	if first == n.config.Self {
		n.sendSums(overTrunks, &s.own, far)
		for topic, c := range s.own.All() {
			s.all.add(topic, c)
		}
	} else {
		n.sendSums(toReplica, &s.own, []cluster.RelayID{first})
	}
	n.sendSums(toRegion, &s.all, near)
	for topic, c := range s.all.All() {
		n.showReactions(topic, c)
	}
	s.own, s.all = sums{}, sums{}
	return mono.Never
}

func (n *Node) showReactions(topic string, c counts) {
	if r := n.rooms.Get(topic); r != nil && r.current {
		r.broadcast.reactions = r.broadcast.reactions.plus(c)
		r.tellSoon()
	}
}

func (n *Node) sendSums(way byte, s *sums, to []cluster.RelayID) {
	var body pack.Writer
	left := s.Len()
	for topic, c := range s.All() {
		var list pack.Writer
		for _, count := range c {
			list = list.Uint(uint64(count))
		}
		body, left = body.Text(topic).Bytes(list), left-1
		if len(body) < fullDatagram && left > 0 {
			continue
		}
		number := n.config.Random.Uint64()
		n.isNewFlood(number)
		for _, relay := range to {
			n.config.Send(relay, pack.Writer{kindReactions, way}.Uint64(number).Fixed(body))
		}
		body = nil
	}
}

func (n *Node) isNewFlood(number uint64) bool {
	s := &n.reactions
	if s.flooded == nil {
		s.flooded = map[uint64]mono.Time{}
	}
	_, known := s.flooded[number]
	s.flooded[number] = n.now
	return !known
}

func (n *Node) receiveReactions(from cluster.RelayID, r *pack.Reader) {
	way, number, take := r.Byte(), r.Uint64(), n.showReactions
	switch {
	case !r.OK() || way > toRegion || way == overTrunks && !n.isNewFlood(number):
		return
	case way == toReplica:
		take = n.reactions.own.add
	case way == overTrunks:
		take = n.reactions.all.add
		_, _, far := n.streams.Tree()
		for _, relay := range far {
			if relay != from && !n.terminal {
				n.config.Send(relay, pack.Writer{kindReactions, way}.Uint64(number).Fixed(r.Rest()))
			}
		}
	}
	for r.More() {
		var c counts
		topic, list := r.Text(), pack.NewReader(r.Bytes())
		for i := range c {
			c[i] = uint32(list.Uint())
		}
		if r.OK() {
			take(topic, c)
		}
	}
}

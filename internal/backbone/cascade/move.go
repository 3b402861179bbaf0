package cascade

import (
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/sys/mono"
)

// When a source that still flows is to enter this region by another trunk, the old trunk is emptied
// before the new one is asked. Otherwise both would bring the packets in between, and a relay would
// get one again that it has sent on. The gateway withdraws its demand at once. It and the rest of
// the region keep their parents for a round trip of that trunk. A change of parent inside the
// region waits in the same way, for a moment.

// flowSpan is longer than the gap between two frames, and much shorter than a link's lease.
const flowSpan = 150 * time.Millisecond

// move is a source's way into this region.
type move struct {
	entrance mesh.Entrance
	since    mono.Time // when the parent last changed
	due      mono.Time // until when the old way is being emptied, or zero
	emptying bool      // this relay has withdrawn its demand meanwhile
}

// underWay reports whether packets may be on their way: some have just come, or were just asked for.
func (s *source) underWay(now mono.Time) bool {
	for layer := range s.streams {
		if now.Sub(s.streams[layer].newestAt) < flowSpan {
			return true
		}
	}
	return s.asked != demand{} && now.Sub(s.move.since) < s.move.entrance.RoundTrip+flowSpan
}

// nextParent returns the neighbour that a source is to come from now, or nil.
func (n *Node) nextParent(now mono.Time, s *source) *neighbour {
	home := s.home()
	if home == nil {
		s.move = move{}
		return nil
	}
	m, entrance, next := &s.move, n.Mesh.Entrance(home), n.neighbour(n.Mesh.NextHop(home))
	var wait time.Duration
	switch {
	case entrance.Region != m.entrance.Region && m.entrance.RoundTrip > 0:
		wait, m.emptying = m.entrance.RoundTrip+turnSlack, s.parent != nil && s.parent.OnTrunk()
		if m.emptying {
			wait = max(wait, s.parent.Link.RTT()+turnSlack)
		}
	case next != s.parent && s.parent != nil && !s.parent.OnTrunk() && (next == nil || !next.OnTrunk()):
		wait, m.emptying = turnSlack, true
	}
	if wait > 0 && m.due == 0 && s.underWay(now) {
		m.due, n.moving = now.Add(wait), append(n.moving, s)
	}
	if wait > 0 && now < m.due {
		return s.parent
	}
	*m = move{entrance: entrance, since: m.since}
	return next
}

// finishMoves has the sources looked at whose old way is empty.
func (n *Node) finishMoves(now mono.Time) {
	waiting := n.moving[:0]
	for _, s := range n.moving {
		if now < s.move.due {
			waiting = append(waiting, s)
		} else if s.move.due != 0 {
			n.touch(s)
		}
	}
	clear(n.moving[len(waiting):])
	n.moving = waiting
}

func (n *Node) nextMove() mono.Time {
	next := mono.Never
	for _, s := range n.moving {
		if s.move.due != 0 {
			next = min(next, s.move.due)
		}
	}
	return next
}

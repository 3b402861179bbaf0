package signalling

import (
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// Drain refuses joins from now on, and asks every client to move.
func (n *Node) Drain() {
	if !n.draining {
		n.draining = true
		n.closeReserved(refusedDraining)
		for c := range n.all() {
			if conn, signalled := c.(*Conn); signalled && conn.session != nil {
				n.sweepBy(conn.session.sendAway())
			}
		}
		if count := n.Encoders(); count > 0 {
			n.config.Log.Warn("this drain will end WHIP sessions, which cannot move", "encoders", count)
		}
	}
}

// Drained reports whether the last client of a draining relay has gone.
func (n *Node) Drained() bool { return n.draining && n.watchers+n.senders == 0 }

// noteOverlap says that the client's last relay still plays its streams, each up to its next keyframe.
func (s *clientSession) noteOverlap() { s.overlapsUntil = s.node.now.Add(feed.OverlapSpan) }

// sendAway asks a draining relay's client to move, and returns when to call it again. A client has room for two relays,
// so one that moved on during an overlap would drop the streams that only its last relay plays.
func (s *clientSession) sendAway() mono.Time {
	switch n := s.node; {
	case !n.draining || s.sentAway:
	case n.now < s.overlapsUntil:
		return s.overlapsUntil
	default:
		s.sentAway = true
		s.conn.send(n.move(refusedDraining))
	}
	return mono.Never
}

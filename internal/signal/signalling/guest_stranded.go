package signalling

import (
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A guest has no channel on which it could be asked to move, or say that it has found no better relay.

// lackSpan is how long a backup encoder takes to get the stage.
const lackSpan = 2 * time.Second

// A guest has found no better relay once it has made leastCalls here over an evacuation's span, with no pause of servedAfter.
const leastCalls, servedAfter = 3, 15 * time.Second

// retries is a guest's calls since it may last have been served elsewhere.
type retries struct {
	first, last mono.Time
	calls       int
}

// isLastResortFor notes a guest's call at a stranded relay. Once any client has found no better relay, neither would the next.
func (n *Node) isLastResortFor(guest token.Claims) bool {
	if !n.stranded {
		return false
	}
	e, who := &n.evacuation, holder{guest.Meeting, guest.Subject}
	r := e.retries.Get(who)
	if r.calls == 0 || n.now.Sub(r.last) >= servedAfter {
		r = retries{first: n.now}
	}
	r.last, r.calls = n.now, r.calls+1
	e.retries.Set(who, r)
	return e.refuge && n.Unfit() == "" || r.calls >= leastCalls && n.now.Sub(r.first) >= evacuationSpan
}

// picture is what a player watches.
type picture struct {
	source  protocol.SourceID
	follows bool      // the floor
	lostAt  mono.Time // zero while it is in reach
}

// noteReach takes a player's status, or a floor.
func (g *Guest) noteReach(notice *protocol.Message) {
	switch p := &g.picture; {
	case notice.Type == protocol.Floor && p.follows && notice.Source != p.source:
		p.source, p.lostAt = notice.Source, 0
	case notice.Type == protocol.Floor || notice.Source != p.source:
	case notice.Reason != protocol.SourceUnreachable:
		p.lostAt = 0
	case p.lostAt == 0:
		p.lostAt = g.node.now
		g.node.sweepBy(p.lostAt.Add(lackSpan))
	}
}

// sweep ends a guest that a stranded relay cannot serve, so that it posts to another.
func (g *Guest) sweep() mono.Time {
	switch {
	case g.node.stranded && len(g.publications) > 0:
		return g.sweepEncoder()
	case g.picture.lostAt == 0 || !g.node.stranded:
		return mono.Never
	}
	if due := g.picture.lostAt.Add(lackSpan); g.node.now < due {
		return due
	}
	g.close(refusedStranded)
	return mono.Never
}

// sweepEncoder ends one whose audience has left for other relays, or that has none on a relay that is alone.
// One that has come since has found no better relay, and one on a relay that only stalls is still seen.
// One that does not listen, as ffmpeg, would send on into nothing for good, so it is kept for the heal.
func (g *Guest) sweepEncoder() mono.Time {
	n := g.node
	if g.admittedAt > n.evacuation.began {
		return mono.Never
	}
	if due := n.evacuation.began.Add(evacuationSpan); n.now < due {
		return due
	}
	if relays := n.config.Reach().Company.Relays; g.listens && (relays > 0 && n.evacuated() || relays == 1 && !n.hasAudience(g.meeting)) {
		g.close(refusedStranded)
	}
	return n.now.Add(time.Second)
}

// hasAudience reports whether a meeting has any client here that is no encoder.
func (n *Node) hasAudience(meeting string) bool {
	for c := range n.all() {
		if g, isGuest := c.(*Guest); c.counted().meeting == meeting && (!isGuest || len(g.publications) == 0) {
			return true
		}
	}
	return false
}

package cascade

import (
	"time"

	"trunkline/internal/link"
	"trunkline/internal/mono"
	"trunkline/internal/ordered"
	"trunkline/internal/pack"
)

// A gateway has a statement of interest for nearly every meeting of the cluster, and when a trunk
// changes hands they all cross it again. Messages arrive in order, so they could hold up the few that
// bring media back. Those are the pressing ones, and the rest are idle.
const (
	// A statement is pressing if its speaker has entries from another region, and for pressingSpan after
	// it has begun to serve the meeting, or been given a pressing one. Its client may have lost a relay.
	pressingSpan = 3 * time.Second
	// Idle statements leave half of a link's window free.
	idleBacklog = 16 << 10
	// A new link on a trunk takes only firstIdle of them for two round trips and firstSlack, in which
	// interest, entries and demand cross. The loss of any packet ahead of those would cost a third.
	firstIdle  = 16
	firstSlack = 50 * time.Millisecond
	// What a lost link wanted is wanted for orphanSpan more, so that other trunks see no change.
	orphanSpan = 5 * time.Second
)

// idle is the statements that a link has had no room for.
type idle struct {
	near, far ordered.Map[string, struct{}] // by meeting: those that this region serves, and the rest
	sent      int
	since     mono.Time // when the link came up
}

func (to *neighbour) hasRoom(now mono.Time) bool {
	fresh := to.OnTrunk() && now.Sub(to.idle.since) < 2*to.Link.RTT()+firstSlack
	return to.Link.Backlog() < idleBacklog && (!fresh || to.idle.sent < firstIdle)
}

// state tells a neighbour this relay's interest, now or when the link has room.
func (n *Node) state(now mono.Time, m *meeting, with interest, mine statement) {
	pressing, near := len(m.watches) > 0 && now.Sub(m.servedSince) < pressingSpan, m.writes
	for _, i := range m.interests {
		pressing, near = pressing || now < i.pressingUntil, near || i.theirs.writes
	}
	for _, e := range m.entries.All() {
		pressing = pressing || e.home.Region != n.Mesh.Self().Region
	}
	to, gains := with.peer, mine.regions&^with.mine.regions != 0 || mine.writes && !with.mine.writes
	switch {
	case gains && pressing:
	case to.hasRoom(now):
		to.idle.sent++
	case gains && near:
		to.idle.near.Set(m.name, struct{}{})
		return
	default:
		to.idle.far.Set(m.name, struct{}{})
		return
	}
	to.Link.SendMessage(pack.Writer{kindInterest}.Text(m.name).Uint(uint64(mine.regions)).Bool(mine.writes).Bool(pressing), link.Urgency(gains))
	with.mine = mine
	n.setInterest(m, with)
}

// stateIdle sends the statements that have waited for room on a link, the newest first.
func (n *Node) stateIdle(now mono.Time, to *neighbour, waiting *ordered.Map[string, struct{}]) {
	if waiting.Len() == 0 || !to.hasRoom(now) {
		return
	}
	for name := range waiting.Drain() {
		if m := n.meetings.Get(name); m != nil {
			n.shareInterest(now, m)
		}
		if !to.hasRoom(now) {
			return
		}
	}
}

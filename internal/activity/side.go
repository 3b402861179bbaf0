package activity

import (
	"slices"

	"trunkline/internal/activity/board"
	"trunkline/internal/config/cluster"
	"trunkline/protocol"
)

// Hosts may go on deciding beyond a cut. So its smaller side takes no vote in a poll that they may have closed, and gives
// earlier items to nobody who may have come after an ending. Only the larger side acknowledges a closing.

// noticeWithin is about how long a relay takes to see a cut, in milliseconds.
const noticeWithin = 1000

var (
	refusedOutnumbered = &refusal{protocol.NoQuorum, "most relays are out of reach, and may know that this is over, so nothing was done: ask again"}
	refusedOpenBeyond  = &refusal{protocol.NoQuorum, "it is closed on the relays in reach, but half or more are not, and may still take votes"}
)

// side counts the members that a relay reaches, and the rest.
type side struct{ here, away int }

func sideOf(layout *cluster.Layout, reachable []cluster.Relay) side {
	here := cluster.CountMembers(reachable)
	return side{here, cluster.CountMembers(layout.Relays()) - here}
}

func (s side) outnumbered() bool { return s.away > s.here }

// prevails is true too if one relay is away, since that can acknowledge nothing.
func (s side) prevails() bool { return s.here > s.away || s.away < 2 }

// knownBeyond reports whether a poll is from before this relay's side ceased to prevail.
func (n *Node) knownBeyond(p *board.Post) bool {
	return p.Kind == protocol.Poll && p.At <= n.prevailedAt+noticeWithin
}

// spreadClosing holds the ack until every relay has the closing, or has had time to see that it is cut off.
func (r *room) spreadClosing(q *request, p *board.Post) {
	n := r.node
	q.round = n.newRound()
	if n.sideNow().away > 1 {
		q.notBefore = min(q.due, q.round.until)
	}
	q.then = func() *refusal {
		if !n.sideNow().prevails() && n.knownBeyond(p) {
			return refusedOpenBeyond
		}
		return nil
	}
}

func (n *Node) sideNow() side {
	layout, reachable, _ := n.config.Reach()
	if layout == nil {
		return n.side
	}
	return sideOf(layout, reachable)
}

// hiddenUpTo is the date of a cut, if there are items from before it, and somebody may belong to a meeting that has begun beyond it. Otherwise it is zero.
func (r *room) hiddenUpTo(who *Who) uint64 {
	n := r.node
	earliest, latest := n.prevailedAt-noticeWithin, n.prevailedAt+noticeWithin
	if n.side.outnumbered() && who.Entered > earliest && who.Meeting.began() <= earliest && r.board.HasUpTo(latest) {
		return latest
	}
	return 0
}

func withoutUpTo(date uint64, page protocol.Activity) protocol.Activity {
	page.Items = slices.DeleteFunc(page.Items, func(item protocol.Item) bool { return item.At <= date })
	if page.Earlier != nil && page.Earlier.At <= date {
		page.Earlier = nil
	}
	return page
}

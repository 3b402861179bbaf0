package activity

import (
	"slices"

	"trunkline/internal/activity/board"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/stream"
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

// sideOf leaves out relays that were added since this one's start, and have never been in reach. They may have yet to start.
func (n *Node) sideOf(layout *cluster.Layout, reachable []cluster.Relay) side {
	meet := reachable
	if n.met == nil {
		n.met, meet = map[cluster.RelayID]bool{}, layout.Relays()
	}
	for _, relay := range meet {
		n.met[relay.ID] = true
	}
	met := slices.DeleteFunc(slices.Clone(layout.Relays()), func(relay cluster.Relay) bool { return !n.met[relay.ID] })
	here := cluster.CountMembers(reachable)
	return side{here, cluster.CountMembers(met) - here}
}

// doubt says that most relays may have decided without this one, since it last prevailed.
func (n *Node) doubt() { n.outnumberedAt, n.doubtsUpTo = n.now, n.prevailedAt+noticeWithin }

func (s side) outnumbered() bool { return s.away > s.here }

// prevails is true too if one relay is away, since that can acknowledge nothing.
func (s side) prevails() bool { return s.here > s.away || s.away < 2 }

// doubts reports whether the relay has lately been outnumbered, and the room has not caught up since. It has the room do so.
func (r *room) doubts() bool {
	n := r.node
	if r.levelAt > n.outnumberedAt || !n.side.outnumbered() && n.now.Sub(n.outnumberedAt) > holdOverTrunks {
		return false
	}
	if !n.side.outnumbered() && n.now >= r.levelBy {
		r.levels = true
		r.wake()
	}
	return true
}

// level asks every relay for what it has written, and whether the meeting has ended. What a dead one wrote comes from the replicas meanwhile.
func (r *room) level() {
	n, began := r.node, r.node.now
	r.levels, r.levelBy = false, began.Add(2*roundWait)
	n.enqueue(began, &request{
		Message: new(protocol.Message), who: Who{Meeting: meetingOf(r.topic)}, due: r.levelBy, failed: func() {},
		serve: func(r *room, q *request) *refusal {
			behind := slices.ContainsFunc(n.streams.Heads(r.topic), func(head stream.Head) bool { return head.Behind })
			if !r.hasAll(q) || n.now < q.round.until || behind && n.now < q.due {
				return refusedBehind
			}
			if q.round.generation <= q.who.Meeting.Generation {
				r.levelAt = began
			}
			return nil
		},
	})
}

// spreadClosing holds the ack until every relay has the closing, or has had time to see that it is cut off.
func (r *room) spreadClosing(q *request, p *board.Post) {
	n := r.node
	q.round = n.newRound()
	if n.sideNow().away > 1 {
		q.notBefore = min(q.due, q.round.until)
	}
	q.then = func() *refusal {
		if !n.sideNow().prevails() && p.At <= n.prevailedAt+noticeWithin { // a later poll is unknown beyond the cut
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
	return n.sideOf(layout, reachable)
}

// hiddenUpTo is the date of a cut, if there are items from before it, and somebody may belong to a meeting that has begun beyond it. Otherwise it is zero.
func (r *room) hiddenUpTo(who *Who) uint64 {
	latest := r.node.doubtsUpTo
	if earliest := latest - 2*noticeWithin; r.board.HasUpTo(latest) && who.Entered > earliest && who.Meeting.began() <= earliest && r.doubts() {
		return latest
	}
	return 0
}

// sendNews leaves out for each member the items that are hidden from it.
func (r *room) sendNews(a protocol.Activity, to []*Member) {
	hidden := func(m *Member) bool { return m.partial && r.hiddenUpTo(&m.Who) != 0 }
	if len(a.Items) > 0 && a.Items[0].At <= r.node.doubtsUpTo && slices.ContainsFunc(to, hidden) {
		rest := a
		rest.Items = slices.Clone(a.Items)
		r.send(r.encode(withoutUpTo(r.node.doubtsUpTo, rest)), slices.DeleteFunc(slices.Clone(to), func(m *Member) bool { return !hidden(m) }))
		to = slices.DeleteFunc(slices.Clone(to), hidden)
	}
	r.send(r.encode(a), to)
}

func withoutUpTo(date uint64, page protocol.Activity) protocol.Activity {
	page.Items = slices.DeleteFunc(page.Items, func(item protocol.Item) bool { return item.At <= date })
	if page.Earlier != nil && page.Earlier.At <= date {
		page.Earlier = nil
	}
	return page
}

package activity

import (
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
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

// cut has the dates of one.
type cut struct {
	// It began between these. A relay that has started within it knows no earliest.
	earliest, latest uint64
	// Polls up to this date may be known beyond it.
	shared uint64
}

func (n *Node) takeSide(layout *cluster.Layout, reachable []cluster.Relay) {
	n.side = n.census.sideOf(layout, reachable)
	n.hasPrevailed = n.hasPrevailed || n.side.prevails()
	if n.side.prevails() || n.prevailedAt == 0 {
		n.prevailedAt = n.date()
	}
	n.partedAt = max(n.prevailedAt, n.census.lastParting(n.date(), reachable))
	if !n.side.prevails() {
		n.askUnmet(reachable)
	}
	if n.side.outnumbered() {
		n.doubt()
	}
}

// doubt says that most relays may have decided without this one, since it last prevailed.
func (n *Node) doubt() {
	n.outnumberedAt, n.cut = n.now, cut{latest: n.prevailedAt + noticeWithin, shared: n.partedAt + noticeWithin}
	if n.hasPrevailed {
		n.cut.earliest = n.prevailedAt - noticeWithin
	}
}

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
			behind := slices.ContainsFunc(n.streams.Heads(r.topic), isBehind)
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
	n.spread(q)
	if n.sideNow().away > 1 {
		q.notBefore = min(q.due, q.round.until)
	}
	q.then = func() *refusal {
		if !n.sideNow().prevails() && p.At <= n.partedAt+noticeWithin { // a later poll is unknown beyond the cut
			return refusedOpenBeyond
		}
		return nil
	}
}

// noticedAt is when all who lack a request's closing have had that time, counted from when they were last in reach. It is zero for other requests.
func (n *Node) noticedAt(q *request) mono.Time {
	if q.round == nil || q.State != protocol.ItemClosed {
		return 0
	}
	var last uint64
	for _, id := range slices.Concat(q.round.away, q.round.unheard) {
		last = max(last, n.census.reachedAt[id])
	}
	if last == 0 {
		return 0
	}
	return min(q.due, n.lookedAt.Add(time.Duration(int64(last+noticeWithin-n.dateThen))*time.Millisecond))
}

func (n *Node) sideNow() side {
	layout, reachable, _ := n.config.Reach()
	if layout == nil {
		return n.side
	}
	return n.census.sideOf(layout, reachable)
}

// hiddenUpTo is the date of a cut, if there are items from before it, and somebody may belong to a meeting that has begun beyond it. Otherwise it is zero.
func (r *room) hiddenUpTo(who *Who) uint64 {
	c := r.node.cut
	mayBeNext := r.board.HasUpTo(c.latest) && who.Entered > c.earliest
	if c.earliest == 0 {
		mayBeNext = mayBeNext && r.board.HasUpTo(who.Entered)
	}
	if mayBeNext && who.Meeting.began()+2*noticeWithin <= c.latest && r.doubts() {
		return c.latest
	}
	return 0
}

// sendNews leaves out for each member the items that are hidden from it.
func (r *room) sendNews(a protocol.Activity, to []*Member) {
	hidden := func(m *Member) bool { return m.partial && r.hiddenUpTo(&m.Who) != 0 }
	if len(a.Items) > 0 && a.Items[0].At <= r.node.cut.latest && slices.ContainsFunc(to, hidden) {
		rest := a
		rest.Items = slices.Clone(a.Items)
		r.send(r.encode(withoutUpTo(r.node.cut.latest, rest)), slices.DeleteFunc(slices.Clone(to), func(m *Member) bool { return !hidden(m) }))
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

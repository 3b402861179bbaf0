package activity

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Hosts go on deciding without a relay that is out of touch. So that relay takes no post, vote, state or rule, until it is
// in touch again and its board has caught up. Only captions go on, since they are speech.

var (
	refusedOutOfTouch = &refusal{protocol.NoQuorum, "this relay is out of touch with the cluster, so nothing was done: ask again"}
	refusedEnded      = &refusal{protocol.NoQuorum, "that meeting has just ended, so nothing was done"}
	refusedOpenBeyond = &refusal{protocol.NoQuorum, "it holds on the relays in reach, but this one has lost touch with the rest, which go on without it"}
)

// noticeWithin is in milliseconds, as dates are.
var noticeWithin = uint64(cluster.NoticeWithin.Milliseconds())

// touch is what a relay knows of partitions.
type touch struct {
	in       bool // as at the last look
	away     []cluster.RelayID
	partedAt mono.Time // when the last of those went
	inDate   uint64    // when it was last in touch, or zero
	// doubtedAt is when it last started, stood still or was out of touch. It has missed nothing up to the date sureUpTo,
	// and its side has taken no post after postedUpTo. Both are zero after a start.
	doubtedAt            mono.Time
	sureUpTo, postedUpTo uint64
	witnessed            bool // since then, it has reached a relay that must know of any ending
}

func (n *Node) lookAtTouch(layout *cluster.Layout, reachable []cluster.Relay) {
	t, reached := &n.touch, map[cluster.RelayID]bool{n.config.Self: true}
	for _, relay := range reachable {
		reached[relay.ID] = true
	}
	var away []cluster.RelayID
	for _, relay := range layout.Relays() {
		if relay.Stage >= cluster.Left || reached[relay.ID] {
			continue
		}
		away = append(away, relay.ID)
		if !slices.Contains(t.away, relay.ID) {
			t.partedAt = n.now
		}
	}
	t.in, t.away = n.config.InTouch(layout, away), away
	n.streams.SetAway(away)
	if !t.in || t.doubtedAt == 0 {
		n.doubt()
	}
	if t.in {
		t.inDate, t.witnessed = n.date(), t.witnessed || len(away) == 0
	}
}

// lookAgain is for what cannot wait for the next look.
func (n *Node) lookAgain() {
	if layout, reachable, _ := n.config.Reach(); layout != nil {
		n.lookAtTouch(layout, reachable)
	}
}

// doubt says that the others may have decided without this relay.
func (n *Node) doubt() {
	t := &n.touch
	if t.inDate != 0 {
		t.postedUpTo = t.inDate + noticeWithin
		if !n.doubts() {
			t.sureUpTo = t.inDate - noticeWithin
		}
		for _, r := range n.rooms.All() {
			if r.levelAt >= t.doubtedAt {
				r.sureUpTo = t.inDate - noticeWithin
			}
		}
	}
	t.doubtedAt, t.witnessed = n.now, false
}

// doubts lasts until the streams have had the time to bring all that was missed.
func (n *Node) doubts() bool { return n.now.Sub(n.touch.doubtedAt) <= holdOverTrunks }

// doubts reports whether the room has yet to catch up since the relay's last doubt. It has the room do so.
func (r *room) doubts() bool {
	n := r.node
	if n.touch.in && (r.levelAt >= n.touch.doubtedAt || n.touch.witnessed && !n.doubts()) {
		return false
	}
	if n.touch.in && n.now >= r.levelBy {
		r.levels = true
		r.wake()
	}
	return true
}

// gate says why the room cannot judge a write now, if it cannot.
func (r *room) gate() *refusal {
	if n := r.node; !n.touch.in && n.touch.doubtedAt < n.now { // the partition may have healed since the last look
		n.lookAgain()
	}
	switch {
	case !r.node.touch.in:
		return refusedOutOfTouch
	case r.doubts():
		return refusedBehind
	}
	return nil
}

// gateRunning is gate for what only a meeting that has not ended takes.
func (r *room) gateRunning() *refusal {
	why := r.gate()
	if why == nil && r.node.hasEnded(r.topic) {
		return refusedEnded
	}
	return why
}

// generationOf is that of a topic's name, as far as the relay knows.
func (n *Node) generationOf(topic string) uint64 {
	if n.config.Generation == nil {
		return 0
	}
	return n.config.Generation(meetingOf(topic).Name)
}

func (n *Node) hasEnded(topic string) bool {
	return n.generationOf(topic) > meetingOf(topic).Generation
}

// level fetches what every relay in reach holds, and asks whether the meeting has ended. A path may be stale, so only answers count.
func (r *room) level() {
	n, began := r.node, r.node.now
	r.levels, r.levelBy = false, began.Add(2*roundWait)
	n.enqueue(began, &request{
		Message: new(protocol.Message), who: Who{Meeting: meetingOf(r.topic)}, due: r.levelBy, failed: func() {},
		serve: func(r *room, q *request) *refusal {
			behind := slices.ContainsFunc(n.streams.Heads(r.topic), isBehind)
			if !r.hasAll(q) || behind && n.now < q.due {
				return refusedBehind
			}
			if !n.answeredInTouch(q.round) {
				return nil
			}
			if !r.witnessed(q.round) {
				n.doubt()
				return nil
			}
			n.touch.witnessed = true
			if q.round.generation <= max(q.who.Meeting.Generation, n.generationOf(r.topic)) {
				r.levelAt, r.levelBy = began, 0
			}
			return nil
		},
	})
}

// answeredInTouch reports whether the relays that have answered a round are enough to be in touch.
func (n *Node) answeredInTouch(c *round) bool {
	return c.layout != nil && n.config.InTouch(c.layout, slices.Concat(c.away, c.unheard))
}

// testimonyOn is a topic's generation, or zero if the relay may have lost an ending that it voted for.
func (n *Node) testimonyOn(topic string) uint64 {
	if n.config.Forgot != nil && n.config.Forgot() {
		return 0
	}
	return max(1, n.generationOf(topic))
}

// witnessed reports whether one of the relays that have answered a round must know of any ending.
func (r *room) witnessed(c *round) bool {
	n, absent, forgot := r.node, slices.Concat(c.away, c.unheard), c.forgot
	if n.testimonyOn(r.topic) == 0 {
		forgot = append(forgot, n.config.Self)
	}
	return len(absent) == 0 || n.config.InTouch(c.layout, append(absent, forgot...))
}

// spread holds a request's ack until every relay has its record, or has had the time to see that it is out of touch.
func (n *Node) spread(q *request) {
	c := n.newRound()
	q.round, c.insists, c.partedAt = c, true, n.touch.partedAt
	if len(c.away) > 1 { // the partition may move, so the others get the time to fetch it
		q.notBefore = min(q.due, c.until)
	}
	q.then = func() *refusal {
		switch {
		case n.awaits(c) || n.now < c.noticedAt():
			return refusedUnspread
		case !n.answeredInTouch(c):
			return refusedOpenBeyond
		}
		return nil
	}
}

// noticedAt is when all that have not answered a spread have had that time. It is zero for other rounds.
func (c *round) noticedAt() mono.Time {
	switch {
	case c == nil || !c.insists:
	case len(c.unheard) > 0:
		return c.began.Add(cluster.NoticeWithin)
	case len(c.away) > 0:
		return c.partedAt.Add(cluster.NoticeWithin)
	}
	return 0
}

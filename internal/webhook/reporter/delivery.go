package reporter

import (
	"cmp"
	"maps"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

// bypass lets other meetings' events past an oldest one that has long been refused. It opens just after each failure of
// that one. Unless the receiver shows that it is up, it closes at its own first, so one that is merely down gets all in order.
type bypass struct {
	open bool
	// held has the meetings whose next event it has tried in vain, and when.
	held map[string]mono.Time
	// taken are the events that it has delivered. They stay in the queue, so another reporter repeats them.
	taken map[string]bool
}

// release gives the meeting that has been held longest another try.
func (b *bypass) release() {
	if meetings := slices.Sorted(maps.Keys(b.held)); len(meetings) > 0 {
		delete(b.held, slices.MinFunc(meetings, func(x, y string) int { return cmp.Compare(b.held[x], b.held[y]) }))
	}
}

// next is the place of the event to try, or negative.
func (b *bypass) next(queue []facts.Event) int {
	return slices.IndexFunc(queue, func(e facts.Event) bool {
		return e.Meeting != queue[0].Meeting && b.held[e.Meeting] == 0 && !b.taken[e.ID]
	})
}

// post sends the next event that a majority has.
func (n *Node) post(now mono.Time) {
	o := n.office
	if o == nil || o.sendable == 0 || n.posting != nil {
		return
	}
	place := -1
	if n.courier.Due(now) {
		place = 0
	} else if o.bypass.open && !n.courier.quiet(now) {
		place = o.bypass.next(n.outbox.Queue[:o.sendable])
	}
	if place >= 0 {
		n.posting = new(n.outbox.Queue[place])
		n.config.Post(*n.posting)
	}
}

// Posted gives the outcome of Config.Post.
func (n *Node) Posted(now mono.Time, outcome Outcome) {
	event, o := *n.posting, n.office
	n.posting = nil
	if o == nil || len(n.outbox.Queue) == 0 {
		n.courier.Settle(now, event, outcome)
		return
	}
	switch b := &o.bypass; {
	case n.outbox.Queue[0].ID == event.ID:
		if n.courier.Settle(now, event, outcome) {
			b.taken[event.ID] = true
			clear(b.held)
		}
		b.open = n.courier.stuck(now)
		if b.open && b.next(n.outbox.Queue[:o.sendable]) < 0 {
			b.release()
		}
	case outcome.Err == nil:
		b.taken[event.ID] = true
	default:
		n.courier.Settle(now, event, outcome)
		b.open, b.held[event.Meeting] = outcome.Refused || len(b.taken) > 0, now
	}
	for len(n.outbox.Queue) > 0 && o.bypass.taken[n.outbox.Queue[0].ID] {
		delete(o.bypass.taken, n.outbox.Queue[0].ID)
		n.outbox.sent()
		o.sendable = max(0, o.sendable-1)
	}
}

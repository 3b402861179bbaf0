package activity

import (
	"slices"

	"trunkline/protocol"
)

// A relay that may have missed an ending cannot tell a latecomer from somebody of the next meeting.
// So it shows them nothing from before their token, until it knows.

// hiddenUpTo is the date of the last item that somebody may not be shown, or zero.
func (r *room) hiddenUpTo(who *Who) uint64 {
	t := &r.node.touch
	upTo := max(who.Entered, t.postedUpTo)
	if who.Entered > max(t.sureUpTo, r.sureUpTo) && r.board.HasUpTo(upTo) && (r.doubts() || r.node.hasEnded(r.topic)) {
		return upTo
	}
	return 0
}

// sendNews leaves out for each member the items that are hidden from it. It may have had all that the relay knew of, and is then to begin again.
func (r *room) sendNews(a protocol.Activity, to []*Member) {
	if len(a.Items) > 0 && (r.doubts() || r.node.hasEnded(r.topic)) {
		to = slices.DeleteFunc(slices.Clone(to), func(m *Member) bool {
			hidden := r.hiddenUpTo(&m.Who)
			if a.Items[0].At > hidden {
				return false
			}
			if !m.partial && m.owed == 0 {
				r.broadcast.wanting = append(r.broadcast.wanting, m)
			}
			m.partial = true
			r.send(r.encode(withoutUpTo(hidden, a)), []*Member{m})
			return true
		})
	}
	r.send(r.encode(a), to)
}

func withoutUpTo(date uint64, page protocol.Activity) protocol.Activity {
	page.Items = slices.DeleteFunc(slices.Clone(page.Items), func(item protocol.Item) bool { return item.At <= date })
	if page.Earlier != nil && page.Earlier.At <= date {
		page.Earlier = nil
	}
	return page
}

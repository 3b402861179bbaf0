package activity

import (
	"slices"
	"time"

	"trunkline/protocol"
)

// A caption of the moment is speech, and always goes on. An earlier one may since have been cut from the replay, so it is
// given only by a relay that knows all cuts. Recorders get every one, since a cut can be undone.

const (
	// liveFor is how long the answer to a cut waits for a relay that has missed it.
	liveFor = 3 * time.Second
	// datesAgree is how far the dates of relays that are out of touch can drift apart.
	datesAgree = time.Minute
)

func (r *room) isOlder(item protocol.Item, age time.Duration) bool {
	return item.Kind == protocol.Caption && item.At+uint64(age.Milliseconds()) < r.node.date()
}

func (r *room) isPast(item protocol.Item) bool { return r.isOlder(item, liveFor) }

// mayMissCuts has the relay find out.
func (r *room) mayMissCuts() bool {
	knows := r.node.config.KnowsCuts
	return knows != nil && r.board.HasCaptions() && !knows(meetingOf(r.topic).Name)
}

// awaitsCuts reports whether news is of a caption that has come late, as at a heal, and cannot be judged yet.
func (r *room) awaitsCuts(item protocol.Item) bool {
	if !r.isPast(item) {
		return false
	}
	if n := r.node; !n.touch.in && n.touch.doubtedAt < n.now { // the partition may have healed since the last look
		n.lookAgain()
	}
	return (r.node.touch.in || r.isOlder(item, datesAgree)) && r.mayMissCuts()
}

func (r *room) withoutCuts(items []protocol.Item) []protocol.Item {
	if without, m := r.node.config.WithoutCutCaptions, meetingOf(r.topic); without != nil {
		return without(m.Name, m.Generation, items)
	}
	return items
}

// sendUncut is sendNews without the past captions that have been cut.
func (r *room) sendUncut(a protocol.Activity, to []*Member) {
	if !slices.ContainsFunc(a.Items, r.isPast) {
		r.sendNews(a, to)
		return
	}
	kept, less := r.withoutCuts(a.Items), a
	less.Items = slices.DeleteFunc(slices.Clone(a.Items), func(item protocol.Item) bool {
		return r.isPast(item) && !slices.ContainsFunc(kept, func(other protocol.Item) bool { return other.ID == item.ID })
	})
	r.sendNews(less, slices.DeleteFunc(slices.Clone(to), func(m *Member) bool { return m.isOperator() }))
	r.sendNews(a, slices.DeleteFunc(slices.Clone(to), func(m *Member) bool { return !m.isOperator() }))
}

// setPastApart takes the past captions out of a page. As news they would come after their authors' next.
func (r *room) setPastApart(items []protocol.Item, hidden uint64) (rest []protocol.Item, past *notice) {
	older := protocol.Activity{Older: true}
	for _, item := range items {
		if !r.isPast(item) {
			rest = append(rest, item)
		} else if item.At > hidden {
			older.Items = append(older.Items, item)
		}
	}
	if len(older.Items) == 0 {
		return rest, nil
	}
	return rest, new(r.encode(older))
}

package client

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"trunkline/protocol"
)

// News says that a meeting's Items, Rules or choices may have changed.
type News struct {
	// Fresh are the items that the client has not had before, on any relay. One author's new ones come in their order.
	// So a line from before the join, an unacknowledged one or a withheld caption is only added to Items, if its author's next has come.
	Fresh []protocol.Item
	// Passed are those that are only added.
	Passed []protocol.Item
	// JoinedAt and ResumedAt are the dates of the first join and of the latest, on the clock of an item's At.
	JoinedAt, ResumedAt uint64
	// Reactions counts those since the last News.
	Reactions map[protocol.Reaction]int
}

// board is the client's copy of its meeting's activity.
type board struct {
	items map[protocol.ItemID]protocol.Item
	// deleted has every id that has come, and the date at which it was told as gone. After an erasure it can be posted anew.
	deleted map[protocol.ItemID]uint64
	// doubted are the items of an earlier connection that the present one has not listed yet.
	doubted map[protocol.ItemID]protocol.Item
	mine    map[protocol.ItemID]int
	rules   protocol.Rules
	earlier *protocol.Place

	joinedAt  uint64            // the date of the first page
	resumedAt uint64            // and of the latest connection's
	read      map[string]uint64 // the date of each author's latest item
	lastPost  protocol.Place
	waiting   []*protocol.Interaction
}

// isHistory reports whether an item is from before the join, and before one of its author's that has come. A relay that lags sends it as news.
func (b *board) isHistory(item *protocol.Item) bool {
	return item.Participant != "" && item.At <= b.joinedAt && item.At < b.read[item.Participant]
}

// isPassedCaption reports whether a page has a caption that a relay has withheld, while its author's next went on.
func (b *board) isPassedCaption(item *protocol.Item, a *protocol.Activity) bool {
	return item.Kind == protocol.Caption && (a.Begins || a.Older) && item.Participant != "" && item.At < b.read[item.Participant]
}

// newsOf applies a notice.
func (b *board) newsOf(a *protocol.Activity) News {
	unseen := slices.DeleteFunc(slices.Clone(a.Items), func(item protocol.Item) bool {
		_, known := b.deleted[item.ID]
		return known
	})
	fresh := b.take(a)
	passed := slices.DeleteFunc(unseen, func(item protocol.Item) bool {
		return slices.ContainsFunc(fresh, func(other protocol.Item) bool { return other.ID == item.ID })
	})
	return News{Fresh: fresh, Passed: passed, JoinedAt: b.joinedAt, ResumedAt: b.resumedAt, Reactions: a.Reactions}
}

// take applies a notice, and returns the items that are new.
func (b *board) take(a *protocol.Activity) (fresh []protocol.Item) {
	if b.items == nil {
		b.items, b.deleted, b.mine = map[protocol.ItemID]protocol.Item{}, map[protocol.ItemID]uint64{}, map[protocol.ItemID]int{}
		b.read = map[string]uint64{}
	}
	if a.Begins {
		b.doubted, b.earlier, b.joinedAt = maps.Clone(b.items), a.Earlier, cmp.Or(b.joinedAt, a.Version)
		b.resumedAt = a.Version
		clear(b.mine)
	}
	overtaken := a.Older && b.doubted == nil // since the pages are complete
	for _, item := range a.Items {
		deleted, known := b.deleted[item.ID]
		if deleted != 0 && item.At > deleted {
			deleted, known = 0, false
		}
		if !known && !overtaken && !b.isPassedCaption(&item, a) && (a.Older || !b.isHistory(&item)) {
			fresh = append(fresh, item)
		}
		b.deleted[item.ID], b.read[item.Participant] = deleted, max(b.read[item.Participant], item.At)
		if deleted == 0 {
			b.items[item.ID] = item
		}
		delete(b.doubted, item.ID)
	}
	for _, id := range a.Gone {
		b.deleted[id] = cmp.Or(a.Version, math.MaxUint64)
		delete(b.items, id)
	}
	for id, totals := range a.Totals {
		if item, listed := b.items[id]; listed {
			item.Votes = totals
			b.items[id] = item
		}
	}
	maps.Copy(b.mine, a.Mine)
	if a.Rules != nil {
		b.rules = *a.Rules
	}
	if a.Complete {
		for id := range b.doubted {
			delete(b.items, id)
		}
		b.doubted = nil
	}
	return fresh
}

// takePage takes earlier chat lines. After a failover they may no longer lead up to those that it has.
func (b *board) takePage(before *protocol.Place, page *protocol.Activity) {
	if b.earlier == before {
		b.take(page)
		b.earlier = page.Earlier
	}
}

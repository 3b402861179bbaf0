package board

import (
	"cmp"
	"slices"

	"trunkline/protocol"
)

// Sight is how much of a board somebody may see.
type Sight uint8

// Each sees all that those before it see.
const (
	Public Sight = iota
	Stage        // also what is backstage
	Hosts        // also the questions that await approval
	Sights
)

// The sizes of pages, in items.
const (
	chatPage     = 100
	captionPage  = 20
	questionPage = 100
	gonePage     = 1000
)

func (e *entry) state() protocol.ItemState {
	if e.mark.State == protocol.ItemOpen {
		return ""
	}
	return cmp.Or(e.mark.State, e.State)
}

func (e *entry) seenBy(sight Sight) bool {
	return e.shown && !e.deleted() && (!e.Backstage || sight >= Stage) && (e.state() != protocol.ItemPending || sight == Hosts)
}

func (e *entry) goneFor(sight Sight) bool { return e.deleted() && (sight >= Stage || !e.Backstage) }

// Choices is the highest that a vote on the item can have.
func (p *Post) Choices() int {
	if p.Kind == protocol.Question {
		return 1
	}
	return min(len(p.Options), protocol.MaxOptions)
}

func (e *entry) votes() (totals []int) {
	for _, total := range e.totals[1 : 1+e.Choices()] {
		totals = append(totals, int(total))
	}
	return totals
}

func itemsOf(entries []*entry, sight Sight) (items []protocol.Item) {
	for _, e := range entries {
		if e.seenBy(sight) {
			item := e.Item
			item.State, item.Votes = e.state(), e.votes()
			if e.original != nil {
				item.OfAt = e.original.At
			}
			items = append(items, item)
		}
	}
	slices.SortFunc(items, func(a, b protocol.Item) int { return a.Compare(b.Place) })
	return items
}

// News is what has changed on a board.
type News struct {
	changed, late, recounted []*entry
	// Votes are those that have come to stand.
	Votes []Vote
}

// TakeNews returns what has changed since the last call. Without totals, it leaves those for a later one, as it does the items that wait.
func (b *Board) TakeNews(totals bool, waits func(protocol.Item) bool) News {
	news := News{Votes: b.voted}
	b.voted = nil
	var waiting []*entry
	for e := range b.changed.Drain() {
		switch {
		case !e.deleted() && waits(e.Item):
			waiting = append(waiting, e)
		case !e.deleted() && e.late:
			news.late = append(news.late, e)
		default:
			news.changed = append(news.changed, e)
		}
	}
	for _, e := range waiting {
		e.late = e.late || slices.ContainsFunc(news.changed, func(told *entry) bool { return told.Participant == e.Participant && told.At > e.At })
		b.touch(e)
	}
	if totals {
		for e := range b.recounted.Drain() {
			news.recounted = append(news.recounted, e)
		}
	}
	return news
}

// Untold reports whether there are items or totals to take.
func (b *Board) Untold() bool { return b.changed.Len()+b.recounted.Len() > 0 }

// HasCaptions reports whether any has been shown.
func (b *Board) HasCaptions() bool { return len(b.lists[protocol.Caption].entries) > 0 }

// For is the part of the news that somebody may see.
func (n News) For(sight Sight) protocol.Activity {
	a := protocol.Activity{Items: itemsOf(n.changed, sight), Totals: map[protocol.ItemID][]int{}}
	for _, e := range n.changed {
		if e.goneFor(sight) {
			a.Gone = append(a.Gone, e.ID)
		}
	}
	for _, e := range n.recounted {
		if e.seenBy(sight) {
			a.Totals[e.ID] = e.votes()
		}
	}
	return a
}

// Late has the overtaken items that somebody may see, which For leaves out.
func (n News) Late(sight Sight) []protocol.Item { return itemsOf(n.late, sight) }

// last returns up to so many entries from before a place, and the place of the first if there are more.
func (l *list) last(count int, before *protocol.Place, sight Sight) (entries []*entry, earlier *protocol.Place) {
	if l.unsorted {
		slices.SortFunc(l.entries, byPlace)
		l.unsorted = false
	}
	end := len(l.entries)
	if before != nil {
		end, _ = slices.BinarySearchFunc(l.entries, *before, (*entry).Compare)
	}
	for _, e := range slices.Backward(l.entries[:end]) {
		if !e.seenBy(sight) {
			continue
		}
		if len(entries) == count {
			return entries, new(entries[count-1].Place)
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// FirstPage is what a newcomer gets first: the polls, and the latest of the rest. It also counts the pages of older questions.
func (b *Board) FirstPage(sight Sight) (first protocol.Activity, older int) {
	lines, earlier := b.lists[protocol.Chat].last(chatPage, nil, sight)
	captions, _ := b.lists[protocol.Caption].last(captionPage, nil, sight)
	questions := b.lists[protocol.Question].entries // which are never sorted, so each stays on its page
	older = max(0, len(questions)/questionPage-1)
	items := itemsOf(slices.Concat(lines, captions, questions[older*questionPage:], b.lists[protocol.Poll].entries), sight)
	return protocol.Activity{Begins: true, Complete: older == 0, Earlier: earlier, Items: items, Rules: new(b.rules.Rules)}, older
}

// OlderPage is one of those. They go from the highest number down to zero.
func (b *Board) OlderPage(number int, sight Sight) protocol.Activity {
	questions := b.lists[protocol.Question].entries[number*questionPage:][:questionPage]
	return protocol.Activity{Older: true, Complete: number == 0, Items: itemsOf(questions, sight)}
}

// Gone has the latest items that are deleted.
func (b *Board) Gone(sight Sight) (ids []protocol.ItemID) {
	var gone []*entry
	for _, e := range b.entries {
		if e.posted() && e.goneFor(sight) {
			gone = append(gone, e)
		}
	}
	slices.SortFunc(gone, byPlace)
	for _, e := range gone[max(0, len(gone)-gonePage):] {
		ids = append(ids, e.ID)
	}
	return ids
}

// ChatBefore is a page of the chat's history.
func (b *Board) ChatBefore(before *protocol.Place, sight Sight) protocol.Activity {
	lines, earlier := b.lists[protocol.Chat].last(chatPage, before, sight)
	return protocol.Activity{Items: itemsOf(lines, sight), Earlier: earlier}
}

// All is everything that a host may see, and maybe what waits for its author's last.
func (b *Board) All(withHeld bool) protocol.Activity {
	var entries []*entry
	for _, held := range b.held {
		e := *held
		e.shown = withHeld
		entries = append(entries, &e)
	}
	for _, l := range b.lists {
		entries = append(entries, l.entries...)
	}
	return protocol.Activity{Items: itemsOf(entries, Hosts), Rules: new(b.rules.Rules)}
}

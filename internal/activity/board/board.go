// Package board folds a meeting's records into its chat, questions, polls and captions.
//
// The same records give the same board, in any order and with any repeats:
//
//   - Copies of a post have one id. The item has the earliest one's date, and is hidden only if all say so.
//   - A person's vote on an item, an item's state and each rule are registers, in which the highest Stamp stands.
//     A deletion stands against any.
//   - An erasure drops all that is dated up to it, but for the rules.
//
// An item is shown only after the one that its author posted before it, which may be in another relay's stream.
// One that was never acknowledged can be overtaken. If it comes after all, it takes its place in the list, and is not news.
package board

import (
	"cmp"
	"slices"

	"trunkline/internal/base/ordered"
	"trunkline/protocol"
)

// Board is one meeting's activity.
type Board struct {
	// Posted, if set, is told of each post that is no copy.
	Posted func(*protocol.Item)

	entries  map[protocol.ItemID]*entry
	ballots  map[Voter][]Vote
	rules    Ruling
	erased   uint64
	restated Ruling // by that erasure
	latest   uint64
	earliest uint64 // of an item, or zero
	births   []uint64
	keys     []KeyID
	held     []*entry // posted, and not yet shown
	orphans  []*entry // translations of deleted items
	lists    map[protocol.ItemKind]*list
	spoke    map[string]uint64 // the date of each participant's last chat line
	last     map[string]*entry // each participant's latest that is shown
	overtook map[string]uint64 // the date of each participant's latest that is shown, and Overtakes

	changed, recounted ordered.Map[*entry, struct{}]
	voted              []Vote
	disputed           bool // TakeDisputed has something new
}

// entry is an item, or what has been said of one that has not come.
type entry struct {
	Post
	shown   bool
	late    bool // it was overtaken
	blanked bool
	lost    bool // nothing waits for it to come
	// opened says that a record has let it take votes, and disputed that two such name different keys.
	opened, disputed bool
	mark             Mark
	original         *entry // of a translation
	translations     []*entry
	totals           [1 + protocol.MaxOptions]int32 // by choice
}

// list has the shown entries of one kind.
type list struct {
	entries  []*entry
	unsorted bool
	standing int // posted, and not deleted
}

// New returns an empty board.
func New() *Board {
	return &Board{
		entries: map[protocol.ItemID]*entry{}, ballots: map[Voter][]Vote{},
		spoke: map[string]uint64{}, last: map[string]*entry{}, overtook: map[string]uint64{},
		lists: map[protocol.ItemKind]*list{protocol.Chat: {}, protocol.Question: {}, protocol.Poll: {}, protocol.Caption: {}},
	}
}

// Apply takes a record in. One that erases must go to a new board, before any other: see Erases.
func (b *Board) Apply(r *Record) {
	if b.Erases(r) {
		b.erased = r.Erased
		for _, ruling := range r.Rulings {
			b.restated = ruling
		}
	}
	b.latest = max(b.latest, r.At, b.erased+1)
	for _, ruling := range r.Rulings {
		b.rules = b.rules.merge(ruling)
	}
	for _, p := range r.Posts {
		if p.At > b.erased && b.lists[p.Kind] != nil {
			b.post(p)
		}
	}
	for _, v := range r.Votes {
		if v.At > b.erased {
			b.vote(v)
		}
	}
	for _, m := range r.Marks {
		if m.At > b.erased {
			b.setMark(m)
		}
	}
	for _, id := range r.Lost {
		b.entry(id).lost = true
	}
}

func (b *Board) entry(id protocol.ItemID) *entry {
	if b.entries[id] == nil {
		b.entries[id] = new(entry)
	}
	return b.entries[id]
}

func (e *entry) posted() bool  { return e.Kind != "" }
func (e *entry) deleted() bool { return e.mark.State == protocol.ItemDeleted || e.blanked }

func (b *Board) post(p Post) {
	e := b.entry(p.ID)
	b.earliest = min(cmp.Or(b.earliest, p.At), p.At)
	p.Key = b.nameKey(e, p.Key, p.State != protocol.ItemPending)
	if !e.posted() {
		e.Post, e.blanked, b.held = p, p.blank(), append(b.held, e)
		if !e.deleted() {
			b.lists[p.Kind].standing++
		}
		if p.Kind == protocol.Chat {
			b.spoke[p.Participant] = max(b.spoke[p.Participant], p.At)
		}
		if p.Of != 0 {
			original := b.entry(p.Of)
			e.original, original.translations = original, append(original.translations, e)
			b.noteOrphans(original)
		}
		if p.Born != 0 && !slices.Contains(b.births, p.Born) {
			b.births = append(b.births, p.Born)
		}
		if b.Posted != nil {
			b.Posted(&e.Item)
		}
		return
	}
	if p.blank() {
		return
	}
	at, name, state, backstage := min(e.At, p.At), min(e.Name, p.Name), min(e.State, p.State), e.Backstage && p.Backstage
	if at != e.At || name != e.Name || state != e.State || backstage != e.Backstage {
		e.At, e.Name, e.State, e.Backstage, b.lists[e.Kind].unsorted = at, name, state, backstage, true
		b.touch(e)
	}
}

// nameKey returns the key that stands for an item.
func (b *Board) nameKey(e *entry, key KeyID, opens bool) KeyID {
	opens = opens || key != 0
	if opens && e.opened && key != e.Key {
		e.disputed, b.disputed = true, true
	}
	e.opened = e.opened || opens
	if key != 0 && !slices.Contains(b.keys, key) {
		b.keys = append(b.keys, key)
	}
	e.Key = max(e.Key, key)
	return e.Key
}

func (b *Board) touch(e *entry) {
	if e.shown {
		b.changed.Set(e, struct{}{})
	}
}

func (b *Board) vote(v Vote) {
	e, own := b.entry(v.Target), b.ballots[v.Voter]
	i := slices.IndexFunc(own, func(old Vote) bool { return old.Target == v.Target })
	if i < 0 {
		i, own = len(own), append(own, Vote{})
		b.ballots[v.Voter] = own
	}
	old := own[i]
	if old.Target != 0 && v.Compare(old) <= 0 {
		return
	}
	own[i] = v
	b.voted, b.disputed = append(b.voted, v), b.disputed || e.disputed
	if v.Choice != old.Choice {
		e.totals[old.Choice]--
		e.totals[v.Choice]++
		b.recounted.Set(e, struct{}{})
	}
}

func (m Mark) replaces(old Mark) bool {
	return old.State != protocol.ItemDeleted && (m.State == protocol.ItemDeleted || cmp.Or(m.compare(old.Stamp), cmp.Compare(m.State, old.State)) > 0)
}

func (b *Board) setMark(m Mark) {
	e := b.entry(m.Target)
	b.nameKey(e, m.Key, m.State == protocol.ItemOpen || m.State == protocol.ItemAnswered)
	if !m.replaces(e.mark) {
		return
	}
	e.mark = m
	if e.deleted() && e.posted() && !e.blanked {
		b.lists[e.Kind].standing--
	}
	b.touch(e)
	b.noteOrphans(e)
}

func (b *Board) noteOrphans(original *entry) {
	if original.mark.State == protocol.ItemDeleted {
		b.orphans, original.translations = append(b.orphans, original.translations...), nil
	}
}

// TakeOrphan gives a translation that has outlasted its original, or zero.
func (b *Board) TakeOrphan() protocol.ItemID {
	for len(b.orphans) > 0 {
		e := b.orphans[0]
		b.orphans = b.orphans[1:]
		if !e.deleted() {
			return e.ID
		}
	}
	return 0
}

func byPlace(a, b *entry) int { return a.Compare(b.Place) }

// Show lets up to so many posted items be seen, oldest first. It reports whether any is still held.
// Those that are dated up to overdue wait no longer for the one before, which may be lost or made up.
func (b *Board) Show(overdue uint64, most int) bool {
	slices.SortFunc(b.held, byPlace)
	b.held = slices.DeleteFunc(b.held, func(e *entry) bool {
		before := b.entries[e.After.ID]
		waits := (b.lacksLast(e) || e.After.At > b.erased && before != nil && before.posted() && !before.shown) && e.At > overdue
		if waits || most == 0 {
			return false
		}
		most--
		l := b.lists[e.Kind]
		l.unsorted = l.unsorted || len(l.entries) > 0 && byPlace(e, l.entries[len(l.entries)-1]) < 0
		e.shown, l.entries = true, append(l.entries, e)
		if last := b.last[e.Participant]; e.Participant != "" && (last == nil || last.At < e.At) {
			b.last[e.Participant] = e
		}
		e.late = e.At < b.overtook[e.Participant]
		if e.Overtakes && !e.late {
			b.overtook[e.Participant] = e.At
		}
		if !e.deleted() {
			b.touch(e)
		}
		return true
	})
	return len(b.held) > 0
}

// lacksLast reports whether an item follows one that has not come, and may.
func (b *Board) lacksLast(e *entry) bool {
	before := b.entries[e.After.ID]
	return e.After.At > b.erased && (before == nil || !before.posted() && !before.lost)
}

// Waiting gives the items, up to a date, that are held for one that has not come.
func (b *Board) Waiting(upTo uint64) (posts []Post) {
	for _, e := range b.held {
		if e.At <= upTo && b.lacksLast(e) {
			posts = append(posts, e.Post)
		}
	}
	return posts
}

// Erased is the date of the last erasure.
func (b *Board) Erased() uint64 { return b.erased }

// Erases reports whether a record leaves less of the others than the last erasure: it is a later one, or restates the same rules and more.
func (b *Board) Erases(r *Record) bool {
	restates := func(ruling Ruling) bool { return ruling.covers(b.restated) }
	return r.Erased > b.erased || r.Erased == b.erased && r.Erased != 0 && b.outlasts(r) && slices.ContainsFunc(r.Rulings, restates)
}

// outlasts reports whether a record has rules that the last erasure has not restated.
func (b *Board) outlasts(r *Record) bool {
	return slices.ContainsFunc(r.Rulings, func(ruling Ruling) bool { return !b.restated.covers(ruling) })
}

// Void reports whether that erasure has left nothing of a record.
func (b *Board) Void(r *Record) bool {
	return r.At <= b.erased && !b.outlasts(r)
}

// Latest is the highest date of any record, and is above Erased.
func (b *Board) Latest() uint64 { return b.latest }

// HasUpTo reports whether any item has a date or an earlier one.
func (b *Board) HasUpTo(date uint64) bool { return b.earliest != 0 && b.earliest <= date }

// Rules are those that stand.
func (b *Board) Rules() Ruling { return b.rules }

// Count is how many items of a kind there are that are not deleted.
func (b *Board) Count(kind protocol.ItemKind) int { return b.lists[kind].standing }

// Spoke is the date of a participant's last chat line.
func (b *Board) Spoke(participant string) uint64 { return b.spoke[participant] }

// LastShown is a participant's latest named post that is shown, or nil.
func (b *Board) LastShown(participant string) *Post {
	if e := b.last[participant]; e != nil {
		return &e.Post
	}
	return nil
}

// Find gives an item as it was posted, and what stands on it.
func (b *Board) Find(id protocol.ItemID) (p Post, m Mark, found bool) {
	if e := b.entries[id]; e != nil {
		return e.Post, e.mark, e.posted()
	}
	return p, m, false
}

// Births are the generations from which posts have been carried here.
func (b *Board) Births() []uint64 { return b.births }

// Keys are those that its items name.
func (b *Board) Keys() []KeyID { return b.keys }

// Votes are those of one person that stand. The caller must not change them.
func (b *Board) Votes(voter Voter) []Vote { return b.ballots[voter] }

// TakeDisputed gives the votes on items that were opened under two keys, or with and without one, if those have changed.
// One person may have two of them.
func (b *Board) TakeDisputed() (votes []Vote) {
	if !b.disputed {
		return nil
	}
	b.disputed = false
	for _, own := range b.ballots {
		for _, v := range own {
			if b.entries[v.Target].disputed {
				votes = append(votes, v)
			}
		}
	}
	return votes
}

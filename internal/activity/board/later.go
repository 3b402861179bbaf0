package board

import (
	"cmp"
	"slices"

	"trunkline/protocol"
)

// Later gives what belongs to a later meeting than this board's: the posts and rules whose Entered date is late, with the
// states and votes of those posts.
func (b *Board) Later(late func(entered uint64) bool) (r Record) {
	goes := func(id protocol.ItemID) bool {
		return b.entries[id] != nil && b.entries[id].posted() && late(b.entries[id].Entered)
	}
	for _, ruling := range b.rulings {
		if late(ruling.Entered) {
			r.Rulings = append(r.Rulings, ruling.change())
		}
	}
	if late(0) { // the meeting goes on, with all its rules
		r.Rulings = []Ruling{b.rules}
	}
	for id, e := range b.entries {
		if goes(id) {
			r.Posts = append(r.Posts, e.Post)
		}
	}
	if len(r.Posts) == 0 {
		return r
	}
	slices.SortFunc(r.Posts, func(p, q Post) int { return p.Compare(q.Place) })
	for i, p := range r.Posts {
		if !goes(p.After.ID) {
			r.Posts[i].After = protocol.Place{}
		}
		if mark := b.entries[p.ID].mark; mark != (Mark{}) {
			r.Marks = append(r.Marks, mark)
		}
	}
	for _, own := range b.ballots {
		r.Votes = append(r.Votes, slices.DeleteFunc(slices.Clone(own), func(v Vote) bool { return !goes(v.Target) })...)
	}
	slices.SortFunc(r.Votes, func(v, w Vote) int { return cmp.Or(cmp.Compare(v.Target, w.Target), cmp.Compare(v.Voter, w.Voter)) })
	return r
}

// Lacking parts a record into single changes, and leaves out those that this board has, or has erased.
// States come before their posts, so that nothing shows which was deleted. A post gives way to its author's repeat here.
func (b *Board) Lacking(r *Record) (changes []Record) {
	copies := b.CopiesOf(r.Posts)
	for _, ruling := range r.Rulings {
		if !b.rules.covers(ruling) {
			changes = append(changes, Record{At: max(ruling.At, b.erased+1), Rulings: []Ruling{ruling}})
		}
	}
	for _, m := range r.Marks {
		m.Target = cmp.Or(copies[m.Target], m.Target)
		if _, own, _ := b.Find(m.Target); m.replaces(own) {
			changes = append(changes, Record{At: m.At, Marks: []Mark{m}})
		}
	}
	for _, p := range r.Posts {
		_, mark, found := b.Find(p.ID)
		if repeated := cmp.Or(copies[p.ID], p.ID) != p.ID; repeated && mark.State != protocol.ItemDeleted { // another relay may have carried it
			changes = append(changes, Record{At: p.At, Marks: []Mark{{Stamp{p.At, p.At}, p.ID, protocol.ItemDeleted}}})
		}
		if !found {
			changes = append(changes, Record{At: p.At, Posts: []Post{p}})
		}
	}
	for _, v := range r.Votes {
		v.Target = cmp.Or(copies[v.Target], v.Target)
		if !slices.ContainsFunc(b.ballots[v.Voter], func(own Vote) bool { return own.Target == v.Target && own.compare(v.Stamp) >= 0 }) {
			changes = append(changes, Record{At: v.At, Votes: []Vote{v}})
		}
	}
	return slices.DeleteFunc(changes, func(change Record) bool { return change.At <= b.erased })
}

// CopiesOf gives the ids that another generation's posts have here, if they were carried or their authors have repeated them.
func (b *Board) CopiesOf(posts []Post) map[protocol.ItemID]protocol.ItemID {
	own, copies := map[uint32][]*entry{}, map[protocol.ItemID]protocol.ItemID{}
	for _, e := range b.entries {
		if e.Key != 0 && e.Born == 0 {
			own[e.Key] = append(own[e.Key], e)
		}
	}
	for _, p := range posts {
		for _, e := range own[p.Key] {
			if e.Participant == p.Participant && (e.Text == p.Text || len(e.Text) == len(p.Text) && (e.blanked || p.blank())) {
				copies[p.ID] = max(copies[p.ID], e.ID)
			}
		}
		if _, _, found := b.Find(p.ID); found && copies[p.ID] == 0 {
			copies[p.ID] = p.ID
		}
	}
	return copies
}

// Births are the generations from which posts have been carried here.
func (b *Board) Births() []uint64 { return b.births }

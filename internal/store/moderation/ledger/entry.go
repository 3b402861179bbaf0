package ledger

import (
	"cmp"
	"strconv"
	"strings"
)

// FirstGeneration is a meeting's until it is ended. From then on its generation is the version of its last ending.
const FirstGeneration = 1

// Entry says which meeting of a name somebody has entered, by the token that let them in. A date cannot: beyond a cut,
// a meeting goes on after its ending. The zero Entry is nobody's.
type Entry struct {
	Issued     Date
	Generation uint64 // or zero, if the token claims none
}

// Generation is what a token must claim to open a meeting.
func (n *Node) Generation(meeting string) uint64 { return n.table.generation(meeting) }

// Over reports whether the meeting that somebody has entered has ended since.
func (n *Node) Over(meeting string, e Entry) bool { return n.table.over(meeting, e) }

// Reopened is the date up to which an ending has set a meeting's rulings aside, or zero.
func (n *Node) Reopened(meeting string) Date { return n.table.reopened(meeting) }

// Present reports whether a ruling belongs to the meeting that has its name now, and not to one that has ended.
func (n *Node) Present(r Ruling) bool { return n.table.present(&r) }

func (b *table) generation(meeting string) uint64 {
	return max(FirstGeneration, uint64(b.lookup(Question{Meeting: meeting, Topic: Ended}).At))
}

// endedBy goes by the date for a claim of a later generation than the ending's, or a wrong claim would outlive every ending.
func (e Entry) endedBy(generation uint64, voidUpTo Date) bool {
	switch {
	case e == Entry{} || generation == FirstGeneration || e.Generation == generation:
		return false
	case e.Generation != 0 && e.Generation < generation:
		return true
	}
	return e.Issued <= voidUpTo
}

func (b *table) over(meeting string, e Entry) bool {
	generation := b.generation(meeting)
	return e.endedBy(generation, max(Date(generation), b.lookup(Question{Meeting: meeting, Topic: Voided}).At)) && !b.continues(meeting, e.Generation)
}

func (b *table) reopened(meeting string) Date {
	ending := b.lookup(Question{Meeting: meeting, Topic: Ended})
	text, _, _ := strings.Cut(ending.Value, " ")
	clears, _ := strconv.ParseUint(cmp.Or(text, "0"), 10, 48) // only a relay writes it
	return max(ending.At, Date(clears), b.lookup(Question{Meeting: meeting, Topic: Cleared}).At)
}

func (b *table) present(r *Ruling) bool {
	if b.outlived(r) {
		return false
	}
	return b.continues(r.Meeting, r.Stamp.Known) || r.Rank() > b.reopened(r.Meeting) && !b.over(r.Meeting, r.Stamp.Entry)
}

// merge lets no host of an ended meeting displace a ruling of the present one.
func (b *table) merge(r, other Ruling) Ruling {
	if r.Topic == Ended || r.Stamp.Committed && r.At > other.At || other.Stamp.Committed && other.At > r.At {
		return merge(r, other)
	}
	if b.over(r.Meeting, r.Stamp.Entry) && !b.present(&r) {
		r, other = other, r
	}
	if !b.over(other.Meeting, other.Stamp.Entry) || !b.present(&r) || b.present(&other) || r.origin() == other.origin() && r.Yes == other.Yes { // or is its copy
		return merge(r, other)
	}
	r = succeed(r, other)
	if r.At <= other.At {
		r = raise(r, other)
	}
	return r.replacing(other)
}

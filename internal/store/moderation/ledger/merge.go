package ledger

import (
	"cmp"
	"slices"

	"trunkline/internal/base/pack"
)

// A ruling that the log has committed stands above all with lower versions. The rest of this file orders those made without it.
//
// A write that was held up can reach a relay that knows nothing of later ones, and get the highest version. Its Stamp shows that
// it is out of date. Every relay that sees both then raises the other above it, and all work out the same.

// Stamp is what orders a ruling besides its version. The zero Stamp leaves that to the version.
type Stamp struct {
	// Of one Caller's writes, that with the highest Sequence stands.
	Caller, Sequence uint64
	// IfSeen says that the write was to be made only on the version Over, so it loses to any that is higher.
	// Otherwise Over is the last version by anybody else that it replaced.
	IfSeen bool
	Over   Date
	// Origin is the version that a ruling had before it was raised, or zero. With IfSeen it may instead say which of two writes on one version stands.
	Origin Date
	// Entry is that of the host who wrote it. The ruling ends with that meeting, whatever its date.
	Entry Entry
	// Known is the generation that its relay knew, or zero for the first.
	Known uint64
	// Committed says that it was judged after every earlier ruling, and committed by the log.
	Committed bool
	// Earlier has the last writes of the other callers who have most lately written to the register, as encoded marks.
	Earlier string
}

// maxMarks keeps the largest ruling within a datagram.
const maxMarks = 16

// mark is a caller's write, and the version that it had.
type mark struct {
	caller, sequence uint64
	at               Date
}

// encode writes an Entry as a first mark with no caller, and Known and Committed as a second. Release 0e3df26c drops Committed.
func (s Stamp) encode() string {
	if s == (Stamp{}) {
		return ""
	}
	w := pack.Writer{}.Uint(s.Caller).Uint(s.Sequence).Bool(s.IfSeen).Uint(uint64(s.Over)).Uint(uint64(s.Origin))
	if s.Entry != (Entry{}) || s.Known != 0 || s.Committed {
		w = w.Uint(0).Uint(s.Entry.Generation).Uint(uint64(s.Entry.Issued))
	}
	if s.Known != 0 || s.Committed {
		w = w.Uint(0).Uint(s.Known).Bool(s.Committed)
	}
	return string(w) + s.Earlier
}

// decodeStamp reads zeros for the fields that are missing.
func decodeStamp(encoded string) Stamp {
	r := pack.NewReader([]byte(encoded))
	s := Stamp{Caller: r.Uint(), Sequence: r.Uint(), IfSeen: r.Bool(), Over: Date(r.UintUpTo(lastDate)), Origin: Date(r.UintUpTo(lastDate))}
	s.Earlier = string(r.Rest())
	if r.More() && r.Uint() == 0 {
		s.Entry = Entry{Generation: r.Uint(), Issued: Date(r.UintUpTo(lastDate))}
		s.Earlier = string(r.Rest())
		if r.More() && r.Uint() == 0 {
			s.Known, s.Committed = r.Uint(), r.Bool()
			s.Earlier = string(r.Rest())
		}
	}
	return s
}

// placeOnly keeps what says to which meeting the ruling belongs.
func (s Stamp) placeOnly() Stamp { return Stamp{Entry: s.Entry, Known: s.Known} }

func (s Stamp) marks() (marks []mark) {
	for r := pack.NewReader([]byte(s.Earlier)); r.More(); {
		marks = append(marks, mark{r.Uint(), r.Uint(), Date(r.UintUpTo(lastDate))})
	}
	return marks
}

func (s Stamp) sameCaller(other Stamp) bool { return s.Caller != 0 && s.Caller == other.Caller }

// follows reports whether this stamp's write has replaced the other's, or a later one of its caller.
func (s Stamp) follows(other Stamp) bool {
	replaced := func(m mark) bool { return m.caller == other.Caller && m.sequence >= other.Sequence }
	return other.Caller != 0 && (s.Caller == other.Caller && s.Sequence > other.Sequence || slices.ContainsFunc(s.marks(), replaced))
}

// replacing notes the callers of a ruling that has lost to this one.
func (r Ruling) replacing(loser Ruling) Ruling {
	marks := slices.Concat(r.Stamp.marks(), loser.Stamp.marks(), []mark{{loser.Stamp.Caller, loser.Stamp.Sequence, min(loser.origin(), loser.At)}})
	marks = slices.DeleteFunc(marks, func(m mark) bool { return m.caller == 0 || m.caller == r.Stamp.Caller })
	slices.SortFunc(marks, func(a, b mark) int {
		return cmp.Or(cmp.Compare(a.caller, b.caller), cmp.Compare(b.sequence, a.sequence), cmp.Compare(b.at, a.at))
	})
	marks = slices.CompactFunc(marks, func(a, b mark) bool { return a.caller == b.caller })
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Compare(b.at, a.at) })
	var w pack.Writer
	for _, m := range marks[:min(len(marks), maxMarks)] {
		w = w.Uint(m.caller).Uint(m.sequence).Uint(uint64(m.at))
	}
	r.Stamp.Earlier = string(w)
	return r
}

func (r *Ruling) origin() Date { return cmp.Or(r.Stamp.Origin, r.At) }

// Rank is the version as of which a ruling counts against others, and against an ending.
func (r *Ruling) Rank() Date {
	if r.Stamp.IfSeen {
		return r.Stamp.Over + 1
	}
	return r.origin()
}

// outranks is a total order, but for rulings that are the same write.
func (r *Ruling) outranks(other *Ruling) bool {
	return cmp.Or(cmp.Compare(r.Rank(), other.Rank()), cmp.Compare(count(other.Stamp.IfSeen), count(r.Stamp.IfSeen)), cmp.Compare(r.origin(), other.origin())) > 0
}

// merge is the ruling that stands of two on one question. Its version is no lower than either's.
func merge(high, low Ruling) Ruling {
	order := high.position().compare(low.position())
	if cmp.Or(order, cmp.Compare(high.Value, low.Value), cmp.Compare(high.Stamp.encode(), low.Stamp.encode())) < 0 {
		high, low = low, high
	}
	// A relay of the last release passes rulings on without their stamps, so a bare one may be a copy of one that was raised.
	ranked := low.Stamp != low.Stamp.placeOnly() || high.Stamp.IfSeen
	switch {
	case high.Topic == Ended: // it has acted already
	case order == 0 && high.Value == low.Value:
		high.Stamp.Entry, high.Stamp.Known = cmp.Or(high.Stamp.Entry, low.Stamp.Entry), max(high.Stamp.Known, low.Stamp.Known)
		high.Stamp.Committed = high.Stamp.Committed || low.Stamp.Committed
	case high.Stamp.Committed:
		return high
	case high.Stamp.follows(low.Stamp):
		return succeed(high, low).replacing(low)
	case low.Stamp.follows(high.Stamp):
		return raise(succeed(low, high), high).replacing(high)
	case (order != 0 || high.Participant == "") && ranked && low.outranks(&high):
		return raise(low, high).replacing(high)
	}
	return high.replacing(low)
}

// succeed gives a write at least the rank of one that it follows. Ranks then only rise, so merging comes to an end.
func succeed(later, earlier Ruling) Ruling {
	if earlier.outranks(&later) {
		later.Stamp.IfSeen, later.Stamp.Over, later.Stamp.Origin = earlier.Stamp.IfSeen, earlier.Stamp.Over, earlier.origin()+1
		later.At = max(later.At, earlier.At) + 1
	}
	return later
}

func raise(r, above Ruling) Ruling {
	r.Stamp.Origin, r.At = r.origin(), max(r.At, above.At+1)
	return r
}

package board

import (
	"cmp"
	"math"
	"slices"

	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

// Voter stands for one participant of one meeting.
type Voter uint64

// KeyID stands for one of the cluster's keys.
type KeyID uint64

// Stamp orders the writes to one register. Version is the writer's own, so a request that was held up undoes no later one.
type Stamp struct{ Version, At uint64 }

func (s Stamp) compare(t Stamp) int {
	return cmp.Or(cmp.Compare(s.Version, t.Version), cmp.Compare(s.At, t.At))
}

// Post is an item as it was written. Its State is empty or pending.
type Post struct {
	protocol.Item
	After protocol.Place
	// Overtakes says that its author has unacknowledged posts since After, which it does not wait for.
	Overtakes bool
	// Born is the generation in which it was first written, if it has been carried to a later one.
	Born uint64
	// Key is the one under which its voters are named, or zero. A question that is pending gets it from its approval.
	Key KeyID
}

// Vote is one person's choice on one item.
type Vote struct {
	Stamp
	Target protocol.ItemID
	Voter  Voter
	Choice uint8
	// Alias is the plain name of a keyed Voter, encrypted under that key, or zero.
	Alias uint64
}

// Compare orders one person's votes on one item. The highest stands.
func (v Vote) Compare(w Vote) int {
	return cmp.Or(v.compare(w.Stamp), cmp.Compare(v.Choice, w.Choice), cmp.Compare(v.Voter, w.Voter))
}

// Mark is a host's change to an item.
type Mark struct {
	Stamp
	Target protocol.ItemID
	State  protocol.ItemState
	Key    KeyID // the item's
}

// Record is what one relay has written in one batch.
type Record struct {
	// At is the latest date in it, in Unix milliseconds.
	At      uint64
	Posts   []Post
	Votes   []Vote
	Marks   []Mark
	Rulings []Ruling
	// Erased drops every item, vote and mark up to that date.
	Erased uint64
	// Asked is when that was asked for, which may be earlier. Up to then it holds for later generations too.
	Asked uint64
	// Lost are posts that others follow, and that no relay had when all were asked.
	Lost []protocol.ItemID
}

// sameTarget is set in the choice of a vote that is on the same item as the one before.
const sameTarget = 0x80

func (s Stamp) encode() tagged.Writer { return tagged.Writer(nil).Uint(1, s.Version).Uint(2, s.At) }

func stampOf(f *tagged.Fields) Stamp { return Stamp{f.Uint(1), f.Uint(2)} }

// Encode gives the bytes that relays exchange and save. Votes are most of them, so those are packed.
func (r *Record) Encode() []byte {
	var votes, aliases pack.Writer
	aliased := slices.ContainsFunc(r.Votes, func(v Vote) bool { return v.Alias != 0 })
	for i, v := range r.Votes {
		if i > 0 && v.Target == r.Votes[i-1].Target {
			votes = votes.Byte(v.Choice | sameTarget)
		} else {
			votes = votes.Byte(v.Choice).Uint64(uint64(v.Target))
		}
		votes = votes.Uint64(uint64(v.Voter)).Uint(r.At - v.At).Int(int64(v.At - v.Version))
		if aliased {
			aliases = aliases.Uint64(v.Alias)
		}
	}
	w := tagged.Writer(nil).Uint(1, r.At).Uint(2, r.Erased).Bytes(3, votes)
	for _, p := range r.Posts {
		post := tagged.Writer(nil).Uint64(1, uint64(p.ID)).Uint(2, p.At).Text(3, string(p.Kind)).Text(4, p.Participant).Text(5, p.Name).
			Bool(6, p.Anonymous).Text(7, p.Text).Text(8, p.Language).Bool(9, p.Backstage).Bool(10, p.State == protocol.ItemPending).
			Uint64(11, uint64(p.After.ID)).Uint(12, p.After.At).Bool(14, p.Overtakes).Uint(16, p.Born).Uint64(18, uint64(p.Key)).
			Uint64(19, uint64(p.Of)) // stored ones may have 15 and 17
		for _, option := range p.Options {
			post = post.Item(13, []byte(option))
		}
		w = sealed(w.Item(4, post), p.ID, p.Key, p.At)
	}
	for _, m := range r.Marks {
		w = sealed(w.Item(5, encodeMark(m)), m.Target, m.Key, m.At)
	}
	for _, ruling := range r.Rulings {
		w = w.Item(6, ruling.encode())
	}
	var lost pack.Writer
	for _, id := range r.Lost {
		lost = lost.Uint64(uint64(id))
	}
	return w.Uint(7, r.Asked).Bytes(8, lost).Bytes(9, aliases)
}

// DateOf is the At of an encoded Record.
func DateOf(record []byte) uint64 {
	f, _ := tagged.Parse(record)
	return f.Uint(1)
}

// Decode leaves out what it cannot read.
func Decode(record []byte) *Record {
	f, _ := tagged.Parse(record)
	r := &Record{At: f.Uint(1), Erased: f.Uint(2), Asked: f.Uint(7)}
	var v Vote
	aliases := pack.NewReader(f.Bytes(9))
	for votes := pack.NewReader(f.Bytes(3)); votes.More(); {
		choice := votes.Byte()
		if choice&sameTarget == 0 {
			v.Target = protocol.ItemID(votes.Uint64())
		}
		v.Choice, v.Voter, v.At = choice&^sameTarget, Voter(votes.Uint64()), r.At-votes.Uint()
		v.Version, v.Alias = v.At-uint64(votes.Int()), aliases.Uint64()
		if votes.OK() && v.Choice <= protocol.MaxOptions {
			r.Votes = append(r.Votes, v)
		}
	}
	for p := range f.Messages(4) {
		r.Posts = append(r.Posts, decodePost(&p))
	}
	for m := range f.Messages(5) {
		if !m.Bool(tagSeal) {
			r.Marks = append(r.Marks, decodeMark(&m))
		}
	}
	for m := range f.Messages(6) {
		r.Rulings = append(r.Rulings, decodeRuling(&m))
	}
	for lost := pack.NewReader(f.Bytes(8)); lost.More(); {
		r.Lost = append(r.Lost, protocol.ItemID(lost.Uint64()))
	}
	return r
}

// A seal is a closing that only release 0e3df26c heeds, and that no later mark outranks there.
// That release cannot recognize keyed voters, so after a rollback it would take a second vote from each.
const tagSeal, sealVersion = 5, math.MaxUint64

// sealed adds a seal to a record that names an item's key.
func sealed(w tagged.Writer, item protocol.ItemID, key KeyID, at uint64) tagged.Writer {
	if key == 0 {
		return w
	}
	return w.Item(5, encodeMark(Mark{Stamp: Stamp{sealVersion, at}, Target: item, State: protocol.ItemClosed}).Bool(tagSeal, true))
}

func encodeMark(m Mark) tagged.Writer {
	return m.encode().Uint64(3, uint64(m.Target)).Text(4, string(m.State)).Uint64(6, uint64(m.Key))
}

func decodeMark(f *tagged.Fields) Mark {
	m := Mark{stampOf(f), protocol.ItemID(f.Uint64(3)), protocol.ItemState(f.Text(4)), KeyID(f.Uint64(6))}
	if m.Version == sealVersion { // that release has copied a seal's stamp for a host's closing, which a host may undo
		m.Stamp = Stamp{m.At, m.At + 1}
	}
	return m
}

func decodePost(f *tagged.Fields) Post {
	p := Post{
		Item: protocol.Item{
			Place: protocol.Place{ID: protocol.ItemID(f.Uint64(1)), At: f.Uint(2)}, Kind: protocol.ItemKind(f.Text(3)),
			Participant: f.Text(4), Name: f.Text(5), Anonymous: f.Bool(6), Text: f.Text(7), Language: f.Text(8), Backstage: f.Bool(9),
			Of: protocol.ItemID(f.Uint64(19)),
		},
		After: protocol.Place{ID: protocol.ItemID(f.Uint64(11)), At: f.Uint(12)}, Overtakes: f.Bool(14),
		Born: f.Uint(16), Key: KeyID(f.Uint64(18)),
	}
	if f.Bool(10) {
		p.State = protocol.ItemPending
	}
	for option := range f.Items(13) {
		p.Options = append(p.Options, string(option))
	}
	return p
}

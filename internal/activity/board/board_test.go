package board

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

func randomRecord(random *rand.Rand) *Record {
	stamp := Stamp{1 + random.Uint64N(3), 1 + random.Uint64N(3)}
	id, flip := protocol.ItemID(1+random.IntN(6)), func() bool { return random.IntN(2) == 0 }
	r := &Record{At: 3}
	switch random.IntN(8) {
	case 0, 1, 2:
		item := protocol.Item{Place: protocol.Place{ID: id, At: stamp.At}, Kind: protocol.Question, Text: id.String(), Name: fmt.Sprint(flip()), Backstage: flip()}
		if flip() {
			item.State = protocol.ItemPending
		}
		r.Posts = []Post{{Item: item}}
	case 3:
		r.Marks = []Mark{{stamp, id, []protocol.ItemState{"open", "open", "answered", "answered", "deleted"}[random.IntN(5)], 0}}
	case 4:
		r.Rulings = []Ruling{Ruling{}.Amended(Amendment{protocol.Rules{Approval: flip(), SlowSeconds: random.IntN(3)}, &protocol.Rules{Approval: flip()}}, stamp)}
	default:
		r.Votes = []Vote{{stamp, id, Voter(random.IntN(3)), uint8(random.IntN(2)), 0}}
	}
	return r
}

func TestTheOrderOfRecordsAndTheirRepeatsChangeNothing(t *testing.T) {
	for seed := range uint64(300) {
		random, direct, shuffled := rand.New(rand.NewPCG(seed, 0)), New(), New()
		var records [][]byte
		for range 40 {
			r := randomRecord(random)
			direct.Apply(r)
			records = append(records, r.Encode(), r.Encode())
		}
		for _, i := range random.Perm(len(records)) {
			shuffled.Apply(Decode(records[i]))
			shuffled.Show(0, math.MaxInt)
		}
		direct.Show(0, math.MaxInt)
		if a, b := direct.All(false), shuffled.All(false); !reflect.DeepEqual(a, b) || len(a.Items) != shuffled.Count(protocol.Question) {
			t.Fatalf("seed %d:\n%+v\n%+v", seed, a, b)
		}
	}
}

func TestTheFirstFormatOpens(t *testing.T) {
	want := &Record{
		At: 9, Erased: 2,
		Posts: []Post{{protocol.Item{
			Place: protocol.Place{ID: 5, At: 8}, Kind: protocol.Poll, Participant: "p", Name: "n", Anonymous: true, Text: "t",
			Options: []string{"a", "b"}, Language: "en", Backstage: true, State: protocol.ItemPending,
		}, protocol.Place{ID: 4, At: 3}, false, 0, 0}},
		Votes:   []Vote{{Stamp{6, 7}, 5, 1, 2, 0}, {Stamp{9, 9}, 5, 3, 0, 0}},
		Marks:   []Mark{{Stamp{6, 7}, 5, protocol.ItemClosed, 0}},
		Rulings: []Ruling{{Stamp{6, 7}, protocol.Rules{StageChat: true, SlowSeconds: 30, Approval: true, NamedOnly: true}, [...]Stamp{{6, 7}, {6, 7}, {6, 7}, {6, 7}}}},
	}
	saved, _ := hex.DecodeString("080910021a1e020000000000000005000000000000000102028000000000000000030000" +
		"223509050000000000000010081a04706f6c6c2201702a016e30013a01744202656e4801500159040000000000000060036a01616a0162" +
		"2a15080610071905000000000000002206636c6f736564320c080610071801201e28013001")
	if got := Decode(saved); !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as %+v, and would now be written as %x", got, want.Encode())
	}
}

func TestAPostThatOvertakesOpens(t *testing.T) {
	want := &Record{Posts: []Post{{Item: protocol.Item{Kind: protocol.Chat}, Overtakes: true}}}
	saved, _ := hex.DecodeString("22081a04636861747001")
	if got := Decode(saved); !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as %+v, and would now be written as %x", got, want.Encode())
	}
}

// Otherwise a relay would fold them in turn for ever.
func TestOfTwoErasuresThatRestateDifferentRulesNeitherReplacesTheOther(t *testing.T) {
	erasure := func(rules protocol.Rules, at uint64) *Record {
		return &Record{At: 10, Erased: 9, Rulings: []Ruling{Ruling{}.Amended(Amendment{rules, new(protocol.Rules)}, Stamp{at, at})}}
	}
	both := []*Record{erasure(protocol.Rules{Approval: true}, 1), erasure(protocol.Rules{StageChat: true}, 2)}
	for i, first := range both {
		b := New()
		b.Apply(first)
		if b.Erases(both[1-i]) {
			t.Errorf("erasure %d is replaced", i)
		}
	}
}

// stateInTheLastRelease folds records as release 0e3df26c does, which knows of no seal.
func stateInTheLastRelease(records ...*Record) protocol.ItemState {
	earlier := New()
	for _, record := range records {
		fields, _ := tagged.Parse(record.Encode())
		for f := range fields.Messages(5) {
			earlier.setMark(Mark{Stamp: stampOf(&f), Target: protocol.ItemID(f.Uint64(3)), State: protocol.ItemState(f.Text(4))})
		}
	}
	_, mark, _ := earlier.Find(5)
	return mark.State
}

func stateInThisRelease(records ...*Record) protocol.ItemState {
	b := New()
	for _, record := range records {
		b.Apply(Decode(record.Encode()))
	}
	_, mark, _ := b.Find(5)
	return mark.State
}

func posted(kind protocol.ItemKind, key KeyID) *Record {
	return &Record{At: 8, Posts: []Post{{Item: protocol.Item{Place: protocol.Place{ID: 5, At: 8}, Kind: kind, Text: "t"}, Key: key}}}
}

func marked(stamp Stamp, state protocol.ItemState, key KeyID) *Record {
	return &Record{At: stamp.At, Marks: []Mark{{stamp, 5, state, key}}}
}

func TestAnItemWithKeyedVotersIsClosedToTheLastReleaseAlone(t *testing.T) {
	const open, answered, closed, deleted = protocol.ItemOpen, protocol.ItemAnswered, protocol.ItemClosed, protocol.ItemDeleted
	poll, question, later := posted(protocol.Poll, 7), posted(protocol.Question, 7), Stamp{9, 9}
	for name, c := range map[string]struct {
		records     []*Record
		here, there protocol.ItemState
	}{
		"no key":          {[]*Record{posted(protocol.Poll, 0), marked(later, open, 0)}, open, open},
		"a poll":          {[]*Record{poll}, "", closed},
		"a question":      {[]*Record{question}, "", closed},
		"approved here":   {[]*Record{posted(protocol.Question, 0), marked(later, open, 7)}, open, closed},
		"opened here":     {[]*Record{poll, marked(later, open, 7)}, open, closed},
		"opened there":    {[]*Record{poll, marked(later, open, 0)}, open, closed},
		"answered there":  {[]*Record{question, marked(later, answered, 0)}, answered, closed},
		"deleted":         {[]*Record{question, marked(later, deleted, 7)}, deleted, deleted},
		"closed there":    {[]*Record{poll, marked(later, open, 7), marked(Stamp{sealVersion, 9}, closed, 0)}, closed, closed},
		"and then opened": {[]*Record{poll, marked(Stamp{sealVersion, 8}, closed, 0), marked(later, open, 7)}, open, closed},
	} {
		if here, there := stateInThisRelease(c.records...), stateInTheLastRelease(c.records...); here != c.here || there != c.there {
			t.Errorf("%s: it is %q here and %q there", name, here, there)
		}
	}
}

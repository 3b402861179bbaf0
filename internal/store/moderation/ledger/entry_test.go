package ledger

import (
	"testing"
	"time"
)

func TestARulingKeepsItsEntryBesideACopyThatAnEarlierReleaseHasStripped(t *testing.T) {
	stripped := Ruling{Question: removal("ada"), Yes: true, At: 20, Stamp: Stamp{Caller: 7, Sequence: 1}}.replacing(Ruling{At: 3, Stamp: Stamp{Caller: 8}})
	whole := stripped
	whole.Stamp.Entry = Entry{Issued: 5}
	if got := decodeStamp(whole.Stamp.encode()); got != whole.Stamp {
		t.Errorf("%+v is read as %+v", whole.Stamp, got)
	}
	ending := Ruling{Question: Question{Meeting: whole.Meeting}, Yes: true, At: 10}
	for _, order := range [][]Ruling{{ending, whole, stripped}, {ending, stripped, whole}, {whole, stripped, ending}} {
		n := &Node{table: table{byQuestion: map[Question]*line{}, meetings: map[string]tally{}}}
		for _, r := range order {
			n.table.add(r)
		}
		if got := n.Lookup(whole.Question); got != whole || n.Present(got) {
			t.Errorf("%+v stands", got)
		}
	}
}

func TestAConditionalPinLosesToOneOfTheSameVersionThatItDidNotSee(t *testing.T) {
	for _, values := range [][2]string{{"a", "b"}, {"b", "a"}} {
		plain := Ruling{Question: Question{Meeting: "m", Topic: Pinned}, Yes: true, At: 8, Value: values[0]}
		conditional := Ruling{Question: plain.Question, Yes: true, At: 8, Value: values[1], Stamp: Stamp{IfSeen: true, Over: 7}}
		if got := merge(plain, conditional); got.Value != plain.Value || got != merge(conditional, plain) || got != merge(got, conditional) || got != merge(got, plain) {
			t.Errorf("%+v stands", got)
		}
	}
}

func TestAnUpgradedRelayGetsBackWhatAnEarlierReleaseHasStripped(t *testing.T) {
	w := startApart(t)
	whole := Ruling{Question: removal("ada"), Yes: true, At: someDay, Stamp: Stamp{Entry: Entry{Issued: 5}, Known: 4}}
	stripped := Ruling{Question: whole.Question, Yes: true, At: whole.At}
	for i, ruling := range []Ruling{stripped, whole, whole} {
		w.relays[i].node.learn(ruling)
	}
	w.wait(4 * syncTime)
	w.start(w.relays[0])
	w.within(5*time.Second, "its start", w.relays[0].node.Current)
	if got := w.relays[0].node.Lookup(whole.Question); got != whole {
		t.Errorf("it has %+v", got)
	}
}

package ledger

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

var accessList = Question{Meeting: "all-hands", Topic: Access}

func (w *world) list(r *relay, text string, want error) {
	w.t.Helper()
	got := errors.New("no answer")
	if err := w.put(r, Write{Question: accessList}, text, func(_ []string, err error) { got = err }); err != nil {
		got = err
	}
	if w.wait(5 * time.Second); !errors.Is(got, want) {
		w.t.Fatalf("writing %q gives %v, want %v", text, got, want)
	}
}

func (w *world) wantOnDisks(text string, want int) {
	w.t.Helper()
	w.wait(20 * time.Second)
	got := 0
	for _, r := range w.relays {
		got += count(bytes.Contains(bytes.Join(r.disk, nil), []byte(text)))
	}
	if got != want {
		w.t.Errorf("%d disks have %q, want %d", got, text, want)
	}
}

func TestAFullDiskForgetsADeletedAccessList(t *testing.T) {
	for _, shape := range [][2]int{{1, 3}, {3, 1}, {2, 2}, {1, 5}} {
		w := newWorld(t, 1, shape[0], shape[1])
		w.wait(5 * time.Second)
		w.mustWrite(w.relays[0], Write{Question: removal("troll"), Yes: true})
		w.list(w.relays[0], "secret", nil)
		w.relays[1].full = true
		w.list(w.relays[0], "", nil)
		w.wantOnDisks("secret", 0)
		w.relays[1].full = false
		w.wantOnDisks("troll", len(w.relays))
	}
}

func TestFullDisksGiveUpNoLogThatOnlyOneOtherHas(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(5 * time.Second)
	w.mustWrite(w.relays[0], Write{Question: Question{"board", "troll", Removed}, Yes: true})
	w.list(w.relays[0], "secret", nil)
	w.relays[1].full, w.relays[2].full = true, true
	w.list(w.relays[0], "", ErrNoQuorum)
	w.wantOnDisks("troll", 3)
}

func TestAnAccessListThatLosesLeavesTheDisks(t *testing.T) {
	w := startApart(t)
	w.list(w.relays[0], "first", nil)
	w.relays[2].cut = true
	w.list(w.relays[0], "second", nil)
	w.list(w.relays[2], "", ErrNoQuorum)
	w.relays[2].cut = false
	w.wantOnDisks("first", 0)
	w.wantOnDisks("second", 0)
	w.list(w.relays[0], "last", nil)
	w.wantOnDisks("last", 3)
}

func TestAHostReplacesNoDocumentThatTheyHaveNotSeen(t *testing.T) {
	w := startApart(t)
	r := w.relays[0]
	w.list(r, "first", nil)
	seen := r.node.Lookup(accessList).At
	save := func(sequence uint64, want error) {
		t.Helper()
		write := Write{Question: accessList, Seen: seen, Stamp: Stamp{Caller: 7, Sequence: sequence}}
		if err := w.put(r, write, "the host's", func([]string, error) {}); !errors.Is(err, want) {
			t.Errorf("request %d gives %v, want %v", sequence, err, want)
		}
		w.wait(time.Second)
	}
	save(1, nil)
	save(2, nil)
	w.list(r, "another's", nil)
	save(1, ErrSuperseded)
	save(2, nil) // a repeat, which changes nothing
	if text, _ := r.node.Document(r.node.Lookup(accessList)); string(text) != "another's" {
		t.Errorf("the list is %q", text)
	}
	save(3, ErrUnseen)
	seen = r.node.Version(accessList.Meeting)
	save(4, nil)
}

func TestALateRequestEmptiesNoPartOfItsCallersNext(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(5 * time.Second)
	w.loss = 0
	node, next := w.relays[1].node, Write{Question: accessList, Stamp: Stamp{Caller: 7, Sequence: 2}}
	next.Value = node.NameDocument(next.Stamp, []byte("next"))
	d, _ := node.DraftDocument(w.now, next, []byte("next"))
	node.Spread(w.now, d.Rulings[:1], func([]string, error) {})
	w.wait(quickRepeat)
	if err := w.put(w.relays[0], Write{Question: accessList, Stamp: Stamp{Caller: 7, Sequence: 1}}, "late", func([]string, error) {}); err != nil {
		t.Fatal(err)
	}
	w.relays[0].node.DiscardOrphans(w.now, accessList.Meeting)
	w.wait(5 * quickRepeat)
	w.mustWrite(w.relays[1], next)
	w.wait(5 * time.Second)
	if text, err := node.Document(node.Lookup(accessList)); string(text) != "next" {
		t.Errorf("the list is %q: %v", text, err)
	}
}

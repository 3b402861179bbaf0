package ledger

import (
	"errors"
	"testing"
	"time"
)

const anHour = oneDay / 24

// trueDate is that of a clock which is a day ahead, so that a wrong one can be behind.
func (w *world) trueDate() Date { return someDay + oneDay + Date(time.Duration(w.now).Milliseconds()) }

// setClocks sets all right, but for some.
func (w *world) setClocks(wrong []*relay, ahead Date) {
	for _, r := range w.relays {
		r.clockAhead = oneDay
	}
	for _, r := range wrong {
		r.clockAhead = ahead
	}
}

func (w *world) wantEndingOnTime(by *relay, meeting string) {
	w.t.Helper()
	ended, date := Question{Meeting: meeting, Topic: Ended}, w.trueDate()
	if err := w.rule(by, ended, true); err != nil {
		w.t.Fatal(err)
	}
	if off := int64(by.node.Lookup(ended).At - date); off < -200 || off > 200 {
		w.t.Errorf("an ending through %s is dated %d ms from the right time", by.Name, off)
	}
}

// The farthest region's receipts come last.
func TestARegionWithWrongClocksDatesNoEnding(t *testing.T) {
	for _, ahead := range []Date{oneDay - anHour, oneDay + anHour, oneDay + 30_000} {
		w := newWorld(t, 1, 3, 5)
		w.loss = 0
		w.setClocks(w.relays[10:], ahead)
		w.wait(5 * time.Second)
		for _, r := range w.relays {
			w.wantEndingOnTime(r, r.Name+" first")
			w.wantEndingOnTime(r, r.Name+" second")
		}
	}
}

func TestAnEndingIsNotDatedByMessagesThatWaitedOutAStop(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.loss = 0
	w.setClocks(nil, 0)
	w.wait(5 * time.Second)
	for _, from := range w.relays[1:] {
		if err := w.relays[0].node.Receive(w.now, from.ID, (&message{kind: kindDate, date: w.trueDate() - 30_000}).encode()); err != nil {
			t.Fatal(err)
		}
	}
	w.wantEndingOnTime(w.relays[0], "all-hands")
}

func TestAnEndingIsNotAcknowledgedWhileOpinionOnTheDateIsSplit(t *testing.T) {
	for _, ahead := range []Date{oneDay - anHour, oneDay + anHour} {
		w, ended := newWorld(t, 1, 1, 2), Question{Meeting: "all-hands", Topic: Ended}
		w.setClocks(w.relays[:1], ahead)
		w.wait(5 * time.Second)
		if err := w.rule(w.relays[0], ended, true); !errors.Is(err, ErrClocks) {
			t.Errorf("the outcome is %v", err)
		}
		if w.relays[1].node.Lookup(ended).At > w.trueDate() {
			t.Error("it bars the next meeting's tokens")
		}
		w.setClocks(nil, 0)
		w.wait(5 * time.Second)
		w.wantEndingOnTime(w.relays[0], ended.Meeting)
	}
}

func TestAnEndingSetsAsideTheRulingsOfAClockThatIsAhead(t *testing.T) {
	for _, ahead := range []Date{4000, 50_000} {
		w := newWorld(t, 1, 1, 3)
		w.setClocks(w.relays[:1], oneDay+ahead)
		w.wait(5 * time.Second)
		ada, bo, node := removal("ada"), removal("bo"), w.relays[2].node
		if err := w.rule(w.relays[0], ada, true); err != nil {
			t.Fatal(err)
		}
		w.wantEndingOnTime(w.relays[1], ada.Meeting)
		if err := w.rule(w.relays[1], bo, true); err != nil {
			t.Fatal(err)
		}
		if before, since, after := node.Lookup(ada).At, node.Reopened(ada.Meeting), node.Lookup(bo).At; before > since || after <= since {
			t.Errorf("rulings count after %d. The one before the ending has %d, and the one after it %d", since, before, after)
		}
	}
}

// Both sides of a partition can still end a meeting during an upgrade.
func TestARepeatedEndingBeginsNoMeetingInWhicheverOrderTheNewsComes(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.wait(10 * time.Second)
	ended := Question{Meeting: mute.Meeting, Topic: Ended}
	w.mustWrite(w.relays[5], Write{Question: ended, Yes: true, IfSeen: true, Seen: FirstGeneration})
	first := w.relays[5].node.Lookup(ended)
	repeat := first
	repeat.At += 3000
	for _, news := range [][]Ruling{{first, repeat}, {repeat, first}} {
		n := newWorld(t, 1, 1, 3).relays[0].node
		for _, ruling := range news {
			n.learn(ruling)
		}
		if began, generation := n.Began(mute.Meeting), n.Generation(mute.Meeting); began != uint64(first.At) || generation != uint64(repeat.At) {
			t.Errorf("the present meeting began at %d, and its generation is %d", began, generation)
		}
	}
}

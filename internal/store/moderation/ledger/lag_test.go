package ledger

import (
	"testing"
	"time"
)

// wantEndingDates wants every relay to go by the right time.
func (w *world) wantEndingDates(when string) {
	w.t.Helper()
	for _, r := range w.relays {
		date, err := r.node.EndingDate(w.now)
		if off := int64(date - w.trueDate()); err != nil || off < -200 || off > 200 {
			w.t.Errorf("%s, %s is %d ms from the right time (%v)", when, r.Name, off, err)
		}
	}
}

func (w *world) setLag(lag time.Duration) {
	for _, r := range w.relays {
		r.lag = lag
	}
}

func TestLagAndCutsMoveNoRelaysDateForEndings(t *testing.T) {
	for _, lag := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		for _, ahead := range []Date{oneDay, oneDay - 4000, oneDay + 4000, oneDay + anHour} {
			w := newWorld(t, 1, 3, 3)
			w.loss = 0
			w.setClocks(w.relays[6:], ahead)
			w.wait(5 * time.Second)
			w.setLag(lag)
			w.wait(2*lag + 30*time.Second)
			w.wantEndingDates("in a lag")
			for _, r := range w.relays[:3] {
				r.cut = true
			}
			w.wait(2*lag + 5*time.Second)
			w.wantEndingDates("in a cut after a lag")
		}
	}
}

func TestARelayThatStartsInALagKeepsItsRightDate(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.setClocks(nil, 0)
	w.wait(5 * time.Second)
	w.setLag(3 * time.Second)
	w.start(w.relays[0])
	for range 20 {
		w.wait(time.Second)
		w.wantEndingDates("after a start")
	}
}

func TestClocksThatAreSetBackAreSoonBelieved(t *testing.T) {
	w := newWorld(t, 1, 3, 8)
	w.loss = 0
	w.setClocks(w.relays, oneDay+30_000)
	w.wait(5 * time.Second)
	w.setClocks(nil, 0)
	w.wait(3 * time.Second)
	w.wantEndingDates("3 s later")
}

// An earlier release dates its messages, and answers no question.
func TestRelaysThatNeverAnswerOutvoteOnlyAClockThatIsFarAhead(t *testing.T) {
	for behind, want := range map[Date]Date{3000: 0, anHour: anHour} {
		w := newWorld(t, 1, 1, 3)
		w.setClocks(nil, 0)
		node := w.relays[0].node
		for _, from := range w.relays[1:] {
			if err := node.Receive(w.now, from.ID, (&message{kind: kindHave, date: w.trueDate() - behind}).encode()); err != nil {
				t.Fatal(err)
			}
		}
		if date, _ := node.EndingDate(w.now); date != w.trueDate()-want {
			t.Errorf("messages that are %d ms old set it back by %d", behind, w.trueDate()-date)
		}
	}
}

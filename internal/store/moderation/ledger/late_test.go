package ledger

import (
	"errors"
	"testing"
	"time"
)

const someNoise = 50 * time.Millisecond

// ruleSent does not wait for the outcome.
func (w *world) ruleSent(r *relay, sent Sent, yes bool) error {
	sent.Noise = someNoise
	return r.node.Rule(w.now, sent, removal("ada"), yes, "", func([]string, error) {})
}

func TestARequestThatWaitsInACutLosesToALaterRulingThatItsRelayHasMissed(t *testing.T) {
	for _, heldUp := range []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond} {
		w := newWorld(t, 1, 1, 3)
		w.wait(5 * time.Second)
		apart, sent := w.relays[2], Sent{Earliest: w.now, Latest: w.now.Add(heldUp)}
		apart.cut = true
		w.wait(250 * time.Millisecond)
		if err := errors.Join(w.rule(w.relays[0], removal("ada"), true), w.ruleSent(apart, sent, false)); err != nil {
			t.Fatal(err)
		}
		apart.cut = false
		if w.wait(5 * time.Second); !w.allSay(removal("ada"), true)() {
			t.Errorf("held up for %v, the older request has won", heldUp)
		}
	}
}

func TestALateRequestLosesToALaterRulingFromASlowClock(t *testing.T) {
	for _, ahead := range []Date{0, 4000, 50000, 365 * oneDay} {
		w := newWorld(t, 1, 1, 3)
		w.relays[1].clockAhead, w.relays[2].clockAhead = ahead, ahead
		w.wait(5 * time.Second)
		sent := SentAt(w.now)
		w.wait(100 * time.Millisecond)
		if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
			t.Fatal(err)
		}
		if err := w.ruleSent(w.relays[2], sent, false); !errors.Is(err, ErrOvertaken) {
			t.Errorf("with clocks %d ms apart, the older request gives %v", ahead, err)
		}
	}
}

// The older arrives late, and is made while the later one waits for a hang-up.
func TestARequestOverrulesAnOlderOneThatIsMadeWhileItWaits(t *testing.T) {
	for _, via := range []int{0, 1} {
		w := newWorld(t, 1, 1, 3)
		w.wait(5 * time.Second)
		older := SentAt(w.now)
		w.wait(300 * time.Millisecond)
		later := SentAt(w.now)
		w.wait(70 * time.Millisecond)
		err := w.ruleSent(w.relays[via], older, false)
		w.wait(30 * time.Millisecond)
		err = errors.Join(err, w.ruleSent(w.relays[0], later, true))
		if w.wait(time.Second); err != nil || !w.allSay(removal("ada"), true)() {
			t.Errorf("through relay %d, the later request has lost: %v", via, err)
		}
	}
}

// Its caller opened the connection before the removal was made, and sent the request once that was acknowledged.
func TestARequestOnAnEarlyConnectionBeatsARulingThatWasAcknowledgedBeforeIt(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(5 * time.Second)
	apart, opened := w.relays[2], w.now
	apart.cut = true
	w.wait(100 * time.Millisecond)
	err := w.rule(w.relays[0], removal("ada"), true)
	if err := errors.Join(err, w.ruleSent(apart, Sent{Earliest: opened, Latest: w.now}, false)); err != nil {
		t.Fatal(err)
	}
	apart.cut = false
	if w.wait(5 * time.Second); !w.allSay(removal("ada"), false)() {
		t.Error("the later request has lost")
	}
}

func TestARequestOverrulesWhatAFastClockRuledBeforeIt(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.relays[0].clockAhead = 4000
	w.wait(5 * time.Second)
	err := w.rule(w.relays[0], removal("ada"), true)
	sent := SentAt(w.now)
	w.wait(100 * time.Millisecond)
	err = errors.Join(err, w.ruleSent(w.relays[1], sent, false))
	if w.wait(time.Second); err != nil || !w.allSay(removal("ada"), false)() {
		t.Errorf("the later request has lost: %v", err)
	}
}

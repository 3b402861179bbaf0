package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// newTwoCameras has source 2 on a0 and 3 on b0, whose clock may be wrong.
func newTwoCameras(t *testing.T, ahead time.Duration) (w *world, near, far *relay) {
	w = newWorld(t, []int{1, 1}, "ab")
	w.ahead = map[string]time.Duration{"b0": ahead}
	w.start(w.relays["b0"].Relay)
	near, far = w.relays["a0"], w.relays["b0"]
	near.camera(meeting, 2, 1)
	far.camera(meeting, 3, 1)
	w.run(5 * time.Second)
	return w, near, far
}

// pinForACaller is a pin from the API. What it returns is set once that is confirmed.
func (r *relay) pinForACaller(source protocol.SourceID, sent mono.Time) *bool {
	safe := new(bool)
	r.send(feed.PinFloor{Meeting: meeting, Source: source, Asked: sent, Noise: 50 * time.Millisecond, Done: func(is bool) { *safe = is }})
	return safe
}

func TestAPinThatIsHeldUpBrieflyUndoesNoLaterOne(t *testing.T) {
	for _, c := range []struct {
		via   string
		ahead time.Duration
		cut   bool
	}{{"a0", 0, false}, {"b0", 0, false}, {"b0", -4 * time.Second, false}, {"b0", 0, true}} {
		w, near, _ := newTwoCameras(t, c.ahead)
		sent := w.now
		if w.run(100 * time.Millisecond); c.cut {
			w.shape("ab", 0, 1)
		}
		w.relays[c.via].pinForACaller(3, w.now)
		w.run(200 * time.Millisecond)
		near.pinForACaller(2, sent)
		w.shape("ab", 0, 0)
		if w.run(5 * time.Second); !near.pinned || near.floor != 3 {
			t.Errorf("%+v: the floor is with %d, pinned %t", c, near.floor, near.pinned)
		}
	}
}

func TestACallersPinBeatsAnEarlierOneFromAFastClock(t *testing.T) {
	w, near, far := newTwoCameras(t, 4*time.Second)
	far.pin(3)
	sent := w.now
	w.run(time.Second)
	safe := near.pinForACaller(2, sent)
	if w.run(time.Second); !*safe || far.floor != 2 {
		t.Errorf("the floor is with %d, confirmed %t", far.floor, *safe)
	}
}

func TestACallersPinBeatsAnOlderOneThatIsMadeWhileItWaits(t *testing.T) {
	w, near, far := newTwoCameras(t, 0)
	sent := w.now
	w.run(70 * time.Millisecond)
	near.pinForACaller(3, sent.Add(-300*time.Millisecond))
	w.run(30 * time.Millisecond)
	safe := near.pinForACaller(2, sent)
	if w.run(time.Second); !*safe || far.floor != 2 {
		t.Errorf("the floor is with %d, confirmed %t", far.floor, *safe)
	}
}

// A host's pin waits like this for its source, after a move.
func TestAHostsLatePinBeatsOneThatWasKnownBeforeItWhateverItsClock(t *testing.T) {
	w, near, far := newTwoCameras(t, 4*time.Second)
	far.pin(3)
	w.expectFloor(3, time.Second, "a0", "b0")
	asked := w.now
	w.run(time.Second)
	near.send(feed.PinFloor{Meeting: meeting, Source: 2, Asked: asked})
	w.expectFloor(2, time.Second, "a0", "b0")
}

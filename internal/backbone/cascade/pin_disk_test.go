package cascade_test

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/edge/feed"
)

// loneRelay is a cluster of one, whose disk takes 10 ms.
type loneRelay struct {
	*relay
	disk []byte
	full bool
}

// newPinnedAlone has source 2 pinned.
func newPinnedAlone(t *testing.T) (*world, *loneRelay) {
	w := newWorld(t, []int{1})
	l := &loneRelay{relay: w.relays["a0"]}
	l.restart()
	if l.camera(meeting, 2, 1); !l.pin(2) {
		t.Fatal("it is not confirmed")
	}
	return w, l
}

func (l *loneRelay) restart() {
	w := l.world
	l.down = true
	w.start(l.Relay)
	r := w.relays["a0"]
	l.relay, r.SavePins = r, func(pins []byte) {
		w.at(w.now.Add(10*time.Millisecond), func() {
			switch {
			case r.down:
				return
			case l.full:
				r.PinsSaved(w.now, errors.New("the disk is full"))
			default:
				l.disk = pins
				r.PinsSaved(w.now, nil)
			}
			r.advance()
		})
	}
	r.RestorePins(w.now, l.disk)
	w.run(time.Second)
}

func TestAPinOutlivesARestartOfAClusterOfOne(t *testing.T) {
	w, l := newPinnedAlone(t)
	l.restart()
	l.restart()
	if !w.resumesPinned("a0") {
		t.Error("the pin is lost")
	}
	w.run(time.Minute)
	if l.restart(); !w.resumesPinned("a0") {
		t.Error("the pin is lost a minute later")
	}
}

func TestAPinThatIsOverDoesNotComeBackFromTheDisk(t *testing.T) {
	for name, end := range map[string]func(*world, *loneRelay){
		"unpinned": func(_ *world, l *loneRelay) { l.pin(0) },
		"stopped":  func(w *world, l *loneRelay) { l.send(adaStops(1, true)); w.run(time.Second) },
		"left": func(w *world, l *loneRelay) {
			l.send(adaStops(1, false), feed.Watch{Meeting: meeting})
			w.run(25 * time.Second)
		},
		"away since a restart": func(w *world, l *loneRelay) { l.restart(); l.send(oneClient); w.run(25 * time.Second) },
		"all away":             func(w *world, l *loneRelay) { l.restart(); w.run(25 * time.Second) },
	} {
		w, l := newPinnedAlone(t)
		if end(w, l); len(l.disk) > 0 {
			t.Errorf("%s: the disk has %q", name, l.disk)
		}
		if l.restart(); w.resumesPinned("a0") {
			t.Errorf("%s: she is pinned", name)
		}
	}
}

func TestAClusterOfOneConfirmsNoChoiceThatItCannotSave(t *testing.T) {
	w, l := newPinnedAlone(t)
	l.full = true
	for try := range 2 {
		if l.pin(0) {
			t.Errorf("try %d is confirmed", try)
		}
	}
	l.full = false
	w.run(time.Second)
	if l.restart(); w.resumesPinned("a0") {
		t.Error("it is not saved once there is room")
	}
}

func TestARelayThatHasGainedAFellowDropsItsSavedPins(t *testing.T) {
	_, l := newPinnedAlone(t)
	w := newWorld(t, []int{2})
	l.relay = w.relays["a0"]
	if l.restart(); len(l.disk) > 0 || w.resumesPinned("a0") {
		t.Errorf("the pin is back, or the disk has %q", l.disk)
	}
}

package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
)

var oneClient = feed.Watch{Meeting: meeting, Clients: 1}

func TestAPinEndsWithASourceThatExpiresInACut(t *testing.T) {
	for _, c := range []struct {
		next           string
		crashes, heals bool
	}{{"a0", false, false}, {"a1", false, false}, {"a2", false, false}, {"a2", true, false}, {"a0", false, true}, {"b0", false, true}} {
		w := newPinnedAda(t)
		w.shape("ab", 0, 1)
		if w.relays["a0"].down = c.crashes; !c.crashes {
			w.relays["a0"].send(adaStops(1, false))
		}
		w.run(25 * time.Second)
		w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
		w.expectFloor(3, time.Second, "a1")
		if c.heals {
			w.shape("ab", 0, 0)
			w.run(10 * time.Second)
		}
		w.relays[c.next].send(oneClient, adasCamera(2))
		if w.run(3 * time.Second); w.relays["a1"].floor != 3 {
			t.Errorf("%+v: the floor is with %d, want 3", c, w.relays["a1"].floor)
		}
	}
}

func TestAPinHasNotLapsedOnceItsSourceIsFoundBeyondTheCut(t *testing.T) {
	w := newPinnedAda(t)
	far := w.relays["b0"]
	w.shape("ab", 0, 1)
	w.relays["a0"].send(adaStops(1, false))
	far.send(oneClient, adasCamera(2)) // b0 hears of the pin only with its lapse
	w.run(30 * time.Second)
	w.shape("ab", 0, 0)
	w.run(5 * time.Second)
	far.down = true
	w.run(time.Second)
	w.relays["a2"].send(oneClient, adasCamera(3))
	if w.run(3 * time.Second); !w.relays["a1"].pinned {
		t.Error("the pin is lost")
	}
}

// adaLeavesALongCut has her lose her relay 30 s into a cut. The relay beyond it knows of her pin.
func adaLeavesALongCut(t *testing.T) (w *world, far *relay) {
	w = newPinnedAda(t)
	far = w.relays["b0"]
	far.send(oneClient)
	w.run(time.Second)
	w.shape("ab", 0, 1)
	w.run(30 * time.Second)
	w.relays["a0"].send(adaStops(1, false))
	return w, far
}

func TestAPinOutlivesALateMoveFromARegionThatIsCutOff(t *testing.T) {
	w, far := adaLeavesALongCut(t)
	far.send(adasCamera(2))
	if w.run(time.Second); !far.pinned {
		t.Error("the pin is lost")
	}
}

func TestALapseEndsNoLaterPin(t *testing.T) {
	w := newPinnedAda(t)
	far := w.relays["b0"]
	w.shape("ab", 0, 1)
	w.relays["a0"].send(adaStops(1, false))
	w.run(25 * time.Second)
	far.send(oneClient, adasCamera(2), feed.PinFloor{Meeting: meeting, Source: 2})
	w.shape("ab", 0, 0)
	if w.run(5 * time.Second); !far.pinned || !w.relays["a1"].pinned {
		t.Error("the pin is lost")
	}
}

// adaReturns after an absence.
func adaReturns(away time.Duration) feed.Publish {
	back := adasCamera(2)
	back.AwayMs = uint64(away.Milliseconds())
	return back
}

func TestAPinEndsWithASourceThatExpiresWithItsRegionOutOfReach(t *testing.T) {
	for _, knewPin := range []bool{true, false} {
		w := newPinnedAda(t)
		far := w.relays["b0"]
		if knewPin {
			far.send(oneClient)
		}
		w.run(time.Second)
		w.shape("ab", 0, 1)
		w.relays["a0"].send(adaStops(1, false))
		w.run(30 * time.Second)
		far.send(oneClient, adaReturns(30*time.Second))
		if w.run(time.Second); far.pinned {
			t.Error("she is pinned")
		}
		w.run(30 * time.Second)
		w.shape("ab", 0, 0)
		if w.run(10 * time.Second); far.pinned || w.relays["a1"].pinned {
			t.Errorf("she is pinned once the cut has healed (her relay knew of the pin: %t)", knewPin)
		}
	}
}

func TestAnAbsenceEndsNoPinFromAfterItAndNoneIfItIsShort(t *testing.T) {
	for _, away := range []time.Duration{15 * time.Second, 30 * time.Second} {
		w, far := adaLeavesALongCut(t)
		if far.send(adaReturns(away)); away > 20*time.Second {
			far.pin(2)
		}
		w.shape("ab", 0, 0)
		if w.run(10 * time.Second); !far.pinned {
			t.Errorf("after %v the pin is lost", away)
		}
	}
}

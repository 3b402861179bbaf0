package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/protocol"
)

// newLonePin has a meeting that is all on a0, the only relay of its region, with a confirmed pin. Region c is beyond b.
func newLonePin(t *testing.T) *world {
	w := newWorld(t, []int{1, 2, 2}, "ab", "bc")
	w.relays["a0"].camera(meeting, 2, 1)
	w.run(3 * time.Second)
	if !w.relays["a0"].pin(2) {
		t.Fatal("it is not confirmed")
	}
	return w
}

// resumesPinned brings the camera to a relay.
func (w *world) resumesPinned(name string) bool {
	w.relays[name].camera(meeting, 2, 2)
	w.run(time.Second)
	return w.relays[name].pinned
}

func TestAPinOutlivesTheOnlyRelayOfItsMeetingAndRegion(t *testing.T) {
	for _, next := range []string{"a0", "b0", "b1", "c1"} {
		for _, age := range []time.Duration{0, time.Minute} {
			w := newLonePin(t)
			w.run(age)
			w.relays["a0"].down = true
			if w.run(time.Second); next == "a0" {
				w.start(w.relays["a0"].Relay)
				w.run(time.Second)
			}
			if !w.resumesPinned(next) {
				t.Errorf("a pin that is %v old is lost on %s", age, next)
			}
		}
	}
}

func TestALodgedPinOutlivesItsKeeperAndThenItsRelay(t *testing.T) {
	for lost, next := range map[string]string{"b0": "b1", "b1": "b0"} {
		w := newLonePin(t)
		for _, name := range []string{lost, "a0"} {
			w.relays[name].down = true
			w.run(2 * time.Second)
		}
		if !w.resumesPinned(next) {
			t.Errorf("the pin is lost with %s", lost)
		}
	}
}

func TestAKeeperHasTheLatestChoice(t *testing.T) {
	w := newLonePin(t)
	if !w.relays["a0"].pin(0) {
		t.Fatal("it is not confirmed")
	}
	w.relays["a0"].down = true
	if w.run(time.Second); w.resumesPinned("c1") {
		t.Error("the pin is back")
	}
}

func TestALodgedPinEndsWithItsMeeting(t *testing.T) {
	w := newLonePin(t)
	w.relays["a0"].send(adaStops(1, true), feed.Watch{Meeting: meeting})
	w.run(40 * time.Second)
	for name, r := range w.relays {
		if census := r.Census(); census.Meetings+census.Entries > 0 {
			t.Errorf("%s holds %+v", name, census)
		}
	}
}

func TestAPinIsConfirmedAloneOnlyInAClusterOfOne(t *testing.T) {
	const camera protocol.SourceID = 2
	alone := newWorld(t, []int{1}).relays["a0"]
	if alone.camera(meeting, camera, 1); !alone.pin(camera) {
		t.Error("a cluster of one does not confirm it")
	}
	for _, cutFor := range []time.Duration{600 * time.Millisecond, 30 * time.Second} {
		for _, spans := range []bool{false, true} {
			w := newWorld(t, []int{1, 1}, "ab")
			host := w.relays["a0"]
			host.camera(meeting, camera, 1)
			if spans {
				w.relays["b0"].camera(meeting, 3, 1)
			}
			w.run(5 * time.Second)
			w.shape("ab", 0, 1)
			if w.run(cutFor); host.pin(camera) || !host.pinned {
				t.Errorf("after a cut of %v (spans %t) it must hold, and not be confirmed", cutFor, spans)
			}
		}
	}
}

func TestAPinOutlivesTheOnlyRelayBetweenTwoRegionsOnBothSides(t *testing.T) {
	for _, next := range []string{"a0", "a1", "c0", "c1"} {
		for _, age := range []time.Duration{0, time.Minute} {
			w := newWorld(t, []int{2, 1, 2}, "ab", "bc")
			w.relays["b0"].camera(meeting, 2, 1)
			w.run(3 * time.Second)
			if !w.relays["b0"].pin(2) {
				t.Fatal("it is not confirmed")
			}
			w.run(age)
			w.relays["b0"].down = true
			if w.run(time.Second); !w.resumesPinned(next) {
				t.Errorf("a pin that is %v old is lost on %s", age, next)
			}
		}
	}
}

func TestALodgedPinIsNotConfirmedWhileALinkedNeighbourLacksIt(t *testing.T) {
	w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
	host := w.relays["b0"]
	host.camera(meeting, 2, 1)
	w.run(3 * time.Second)
	w.shape("bc", 0, 1)
	confirmed := false
	host.send(feed.PinFloor{Meeting: meeting, Source: 2, Done: func(safe bool) { confirmed = safe }})
	if w.run(250 * time.Millisecond); confirmed {
		t.Error("it is confirmed, and one side lacks it")
	}
	if w.run(600 * time.Millisecond); !confirmed {
		t.Error("it is not confirmed once that side's link has ended")
	}
}

func TestAPinOutlivesTheOnlyRelayOfItsMeetingWhereverItsClientsGo(t *testing.T) {
	for _, size := range []int{2, 3, 5} {
		for _, home := range []string{"a0", "a1"} {
			for _, next := range []string{home, "b0", "c1"} {
				for _, age := range []time.Duration{0, 4 * time.Second, time.Minute} {
					w := newWorld(t, []int{size, 2, 2}, "ab", "bc")
					w.relays[home].camera(meeting, 2, 1)
					w.run(3 * time.Second)
					if !w.relays[home].pin(2) {
						t.Fatal("it is not confirmed")
					}
					w.run(age)
					w.relays[home].down = true
					if w.run(time.Second); next == home {
						w.start(w.relays[home].Relay)
						w.run(time.Second)
					}
					if !w.resumesPinned(next) {
						t.Errorf("in a region of %d, a pin on %s that is %v old is lost on %s", size, home, age, next)
					}
				}
			}
		}
	}
}

func TestAPinIsConfirmedWhileTheRestOfItsRegionIsDown(t *testing.T) {
	w := newWorld(t, []int{2, 3}, "ab")
	host := w.relays["a0"]
	host.camera(meeting, 2, 1)
	w.relays["a1"].down = true
	if w.run(6 * time.Second); !host.pin(0) || !host.pin(2) {
		t.Fatal("it is not confirmed")
	}
	host.down = true
	if w.run(time.Second); !w.resumesPinned("b1") {
		t.Error("the pin is lost")
	}
}

// A keeper has no clients, and must not take a source that has moved away for one that has expired.
func TestKeepersLiftNoPinWhoseSourceMovesOn(t *testing.T) {
	for _, hostStays := range []bool{false, true} {
		w := newWorld(t, []int{4, 2, 3}, "ab", "bc")
		if hostStays {
			w.relays["a3"].send(oneClient)
		}
		home := w.relays["a0"]
		home.send(oneClient, adasCamera(1))
		w.run(3 * time.Second)
		home.pin(2)
		for i, next := range []string{"c2", "b0", "a1", "c0"} {
			home.send(adaStops(uint32(i+1), false), feed.Watch{Meeting: meeting})
			home = w.relays[next]
			home.send(oneClient, adasCamera(uint32(i+2)))
			if w.run(45 * time.Second); !home.pinned {
				t.Fatalf("the pin is lost on %s (the host stays: %t)", next, hostStays)
			}
		}
	}
}

func TestAPinsKeepersInItsRegionForgetItWithItsMeeting(t *testing.T) {
	w := newPinnedAda(t)
	w.relays["a0"].send(adaStops(1, true), feed.Watch{Meeting: meeting})
	w.relays["a1"].send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 3), Incarnation: 1, Ended: true}, feed.Watch{Meeting: meeting})
	w.run(40 * time.Second)
	for name, r := range w.relays {
		if census := r.Census(); census.Meetings+census.Entries > 0 {
			t.Errorf("%s holds %+v", name, census)
		}
	}
}

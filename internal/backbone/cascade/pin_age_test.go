package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

// newSkewed has sources 2 and 3 on c1, whose region's clocks may be wrong, and no client anywhere else.
func newSkewed(t *testing.T, ahead time.Duration) (w *world, far *relay) {
	w = newWorld(t, []int{2, 2, 2}, "ab", "bc", "ac")
	w.ahead = map[string]time.Duration{"c0": ahead, "c1": ahead}
	w.start(w.relays["c0"].Relay)
	w.start(w.relays["c1"].Relay)
	far = w.relays["c1"]
	far.camera(meeting, 2, 1)
	far.camera(meeting, 3, 1)
	w.run(5 * time.Second)
	return w, far
}

func (w *world) expectPin(source protocol.SourceID, relays ...string) {
	w.t.Helper()
	w.run(3 * time.Second)
	for _, name := range relays {
		if r := w.relays[name]; r.pinned != (source != 0) || r.pinned && r.floor != source {
			w.t.Errorf("the choice of %d is lost on %s: the floor is with %d, pinned %t", source, name, r.floor, r.pinned)
		}
	}
}

// An unpin is made at once, and a pin when its source is known.
func TestAChoiceOnARelayThatIsNewToItsMeetingBeatsAnEarlierPinFromAFastClock(t *testing.T) {
	for _, source := range []protocol.SourceID{0, 2} {
		for _, wait := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(source, " after ", wait), func(t *testing.T) {
				w, far := newSkewed(t, 4*time.Second)
				far.pin(3)
				w.run(2 * time.Second)
				host, asked := w.relays["b1"], w.now
				host.send(oneClient)
				w.run(wait)
				host.send(feed.PinFloor{Meeting: meeting, Source: source, Asked: asked})
				w.expectPin(source, "b1", "c1")
			})
		}
	}
}

func TestTheLastOfThreeChoicesInACutStandsWhateverTheClocks(t *testing.T) {
	orders := [][3]string{{"a1", "b1", "c1"}, {"a1", "c1", "b1"}, {"c1", "a1", "b1"}}
	for _, ahead := range []time.Duration{-4 * time.Second, 0, 4 * time.Second} {
		for _, order := range orders {
			for _, sources := range [][3]protocol.SourceID{{3, 2, 0}, {3, 0, 2}, {0, 2, 3}, {2, 3, 2}} {
				t.Run(fmt.Sprint(ahead, order, sources), func(t *testing.T) {
					w, _ := newSkewed(t, ahead)
					w.relays["a1"].send(oneClient)
					w.relays["b1"].send(oneClient)
					w.run(time.Second)
					lose := func(share float64) {
						for _, trunk := range []string{"ab", "bc", "ac"} {
							w.shape(trunk, 0, share)
						}
					}
					lose(1)
					for i, name := range order {
						w.relays[name].send(feed.PinFloor{Meeting: meeting, Source: sources[i]})
						w.run(time.Second)
					}
					lose(0)
					w.run(3 * time.Second)
					w.expectPin(sources[2], "a1", "b1", "c1")
				})
			}
		}
	}
}

func (r *relay) endCamera(id protocol.SourceID) {
	r.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, id), Incarnation: 1, Ended: true})
}

func TestTheEndOfAnEarlierPinFromAFastClockLiftsNoLaterOne(t *testing.T) {
	w, near, far := newTwoCameras(t, 4*time.Second)
	w.shape("ab", 0, 1)
	far.pin(3)
	w.run(time.Second)
	near.pin(2)
	far.endCamera(3)
	w.run(2 * time.Second)
	w.shape("ab", 0, 0)
	w.expectPin(2, "a0", "b0")
}

// A request that is dated ahead stands in for a clock that has run slow since.
func TestAPinIsNotDatedAgainAfterItsOwnEnd(t *testing.T) {
	w, near, far := newTwoCameras(t, 0)
	near.send(feed.PinFloor{Meeting: meeting, Source: 3, Asked: w.now.Add(2 * time.Second)})
	w.expectPin(3, "a0", "b0")
	w.shape("ab", 0, 1)
	w.run(3 * time.Second)
	far.endCamera(3)
	far.camera(meeting, 3, 2)
	far.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	w.shape("ab", 0, 0)
	w.expectPin(0, "a0", "b0")
}

func TestAnUnpinOutlivesARelayThatHadYetToHearOfAnEarlierPinFromAFastClock(t *testing.T) {
	known.Bug(t, "bug-a-late-pin-loses-to-a-fast-clock", "the choice of 0 is lost", func(t *testing.T) {
		w, far := newSkewed(t, 4*time.Second)
		far.pin(3)
		w.run(2 * time.Second)
		host := w.relays["b1"]
		host.send(oneClient)
		if !host.pin(0) {
			t.Fatal("it is not confirmed")
		}
		host.down = true
		w.relays["b0"].send(oneClient)
		w.expectPin(0, "b0", "c1")
	})
}

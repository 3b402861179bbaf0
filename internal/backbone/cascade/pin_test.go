package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/protocol"
)

// pin runs the world until the relay has told the outcome.
func (r *relay) pin(source protocol.SourceID) (safe bool) {
	told := false
	r.send(feed.PinFloor{Meeting: meeting, Source: source, Done: func(is bool) { told, safe = true, is }})
	for since := r.world.now; !told; r.world.run(time.Millisecond) {
		if r.world.now.Sub(since) > time.Second {
			r.world.t.Fatal("the pin has no outcome")
		}
	}
	return safe
}

func TestAPinThatIsConfirmedOutlivesItsRelayAtOnce(t *testing.T) {
	for _, regions := range [][]int{{1, 1}, {3, 1}} {
		for _, source := range []protocol.SourceID{1, 0} {
			w := newWorld(t, regions, "ab")
			host, speaker := w.relays["a0"], w.relays["b0"]
			speaker.publish(1, 1)
			host.watch(protocol.Low)
			w.run(3 * time.Second)
			host.pin(1 - source)
			w.run(time.Second)
			if !host.pin(source) {
				t.Fatal("it is not confirmed")
			}
			host.down = true
			if next := w.relays["a1"]; next != nil {
				next.watch(protocol.Low)
			}
			if w.run(2 * time.Second); speaker.pinned != (source != 0) {
				t.Errorf("with regions of %v, the choice of %d is lost", regions, source)
			}
		}
	}
}

func TestAPinOutlivesTheOnlyRelayOfItsMeeting(t *testing.T) {
	w := newWorld(t, []int{3})
	first, next := w.relays["a0"], w.relays["a1"]
	first.publish(1, 1)
	w.run(3 * time.Second)
	first.pin(1)
	w.run(30 * time.Second)
	first.down = true
	w.run(time.Second)
	next.publish(1, 2)
	if w.run(time.Second); !next.pinned {
		t.Error("the pin is lost")
	}
}

func TestAPinIsNotConfirmedWhileNoOtherRelayAnswers(t *testing.T) {
	w := newWorld(t, []int{2})
	host := w.relays["a0"]
	host.publish(1, 1)
	w.run(3 * time.Second)
	w.relays["a1"].down = true
	if host.pin(1) {
		t.Error("it is confirmed")
	}
	if host.pin(1) || !host.pinned {
		t.Error("a relay that has no neighbour left must keep a pin, and not confirm it")
	}
}

func TestASourceThatEndsLateTakesNoLaterPinWithIt(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	first, next, host := w.relays["a1"], w.relays["b0"], w.relays["b1"]
	for _, r := range []*relay{first, next, host} {
		r.send(feed.Watch{Meeting: meeting, Clients: 1})
	}
	first.publish(1, 1)
	next.publish(2, 1)
	w.run(time.Second)
	host.send(feed.PinFloor{Meeting: meeting, Source: 1})
	w.expectFloor(1, time.Second, "a1", "b0")
	first.down = true
	w.run(time.Second)
	host.send(feed.PinFloor{Meeting: meeting, Source: 2})
	w.expectFloor(2, time.Second, "b0", "b1")
	first.down = false
	first.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 1), Incarnation: 1, Ended: true})
	w.run(4 * time.Second)
	host.publish(3, 1)
	host.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	w.expectFloor(2, time.Second, "a1", "b0", "b1")
}

func TestPinsTakeEffectInTheOrderAskedHoweverLongEachHasWaited(t *testing.T) {
	for _, firstWaits := range []time.Duration{100 * time.Millisecond, time.Second} {
		for _, order := range [][2]protocol.SourceID{{3, 0}, {3, 2}, {2, 3}, {0, 2}} {
			w := newWorld(t, []int{1, 1}, "ab")
			host, far := w.relays["a0"], w.relays["b0"]
			host.camera(meeting, 2, 1)
			far.camera(meeting, 3, 1)
			w.run(time.Second)
			asked := w.now
			w.run(firstWaits)
			host.send(feed.PinFloor{Meeting: meeting, Source: order[0], Asked: asked})
			w.run(time.Second - firstWaits)
			host.send(feed.PinFloor{Meeting: meeting, Source: order[1], Asked: asked})
			if w.run(time.Second); far.pinned != (order[1] != 0) || far.pinned && far.floor != order[1] {
				t.Errorf("after %v, the first waiting %v: the floor is with %d, pinned %t", order, firstWaits, far.floor, far.pinned)
			}
		}
	}
}

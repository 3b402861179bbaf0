package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

var oneClient = feed.Watch{Meeting: meeting, Clients: 1}

// pin does what the ledger would: it tells every relay, and those that start later.
func (w *world) pin(pin media.Pin) {
	w.pinned = pin
	w.pinVersion++
	for _, member := range w.layout.Relays() {
		if r := w.relays[member.Name]; !r.down {
			r.SetPin(w.now, meeting, w.pinVersion, pin)
			r.advance()
		}
	}
}

func adasCamera(incarnation uint32) feed.Publish {
	return feed.Publish{Source: feed.Source{Meeting: meeting, ID: 2, Incarnation: incarnation, Participant: "ada", Kind: media.Camera}}
}

func adaStops(ended bool) feed.Unpublish {
	return feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 2), Incarnation: 1, Ended: ended}
}

// newPinnedAda has her camera on a0, pinned, and a host's on a1. Region b is new to the meeting.
func newPinnedAda(t *testing.T) *world {
	w := newWorld(t, []int{3, 1}, "ab")
	w.relays["a0"].send(oneClient, adasCamera(1))
	w.relays["a1"].camera(meeting, 3, 1)
	w.run(time.Second)
	w.pin(media.PinOf(2, protocol.Camera, "ada", 0))
	w.expectPinned(2, "a0", "a1")
	return w
}

func (w *world) expectPinned(source protocol.SourceID, relays ...string) {
	w.t.Helper()
	w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	w.expectSpeaker(source, 3*time.Second, relays...)
	for _, name := range relays {
		if !w.relays[name].pinned {
			w.t.Fatalf("on %s the floor is not pinned", name)
		}
	}
}

func (w *world) expectFree() {
	w.t.Helper()
	w.run(time.Second)
	w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
	if w.expectSpeaker(3, time.Second, "a1"); w.relays["a1"].pinned {
		w.t.Fatal("the floor is pinned")
	}
}

func TestTheFloorIsFreeWhileAPinnedSenderHasNoCameraAndHersAgainWithHerNext(t *testing.T) {
	for name, end := range map[string]func(w *world, home, far *relay){
		"turned off": func(_ *world, home, _ *relay) { home.send(adaStops(true)) },
		"reloading":  func(_ *world, home, _ *relay) { home.send(adaStops(false)) },
		"left out of a resume far away": func(w *world, home, far *relay) {
			home.send(adaStops(false))
			far.EndEarlier(w.now, feed.Source{Meeting: meeting, ID: 2, Incarnation: 2})
			far.send(oneClient)
		},
		"expired with its home": func(w *world, home, _ *relay) {
			home.down = true
			w.run(25 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPinnedAda(t)
			far, next, screen := w.relays["b0"], adasCamera(1), adasCamera(1)
			end(w, w.relays["a0"], far)
			next.ID, screen.ID, screen.Kind = 7, 8, media.Screen
			far.send(oneClient, screen)
			w.expectFree()
			far.send(next)
			w.expectPinned(7, "a1", "b0")
		})
	}
}

func TestAPinStaysWithTheCameraThatWasNamedWhileThatIsLive(t *testing.T) {
	w, second := newPinnedAda(t), adasCamera(1)
	second.ID = 7
	w.relays["b0"].send(oneClient, second)
	w.expectPinned(2, "a0", "a1", "b0")
}

func TestAScreensPinOutlivesAMoveAndEndsWithItsShare(t *testing.T) {
	w, screen := newPinnedAda(t), adasCamera(1)
	home, far := w.relays["a0"], w.relays["b0"]
	screen.ID, screen.Kind = 8, media.Screen
	home.send(screen)
	w.run(time.Second)
	screen.Since = home.sources[8].Since
	w.pin(media.PinOf(8, protocol.Screen, "ada", screen.Since))
	screen.Incarnation++
	far.send(oneClient, screen)
	w.expectPinned(8, "a0", "a1", "b0")
	far.send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 8), Incarnation: 2, Ended: true})
	w.expectFree()
	screen.Since = 0
	far.send(screen)
	w.expectFree()
}

package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/config/cluster"
	"trunkline/internal/edge/feed"
)

func adasCamera(incarnation uint32) feed.Publish {
	return feed.Publish{Source: feed.Source{Meeting: meeting, ID: 2, Incarnation: incarnation, Participant: "ada", Kind: media.Camera}}
}

func adaStops(incarnation uint32, ended bool) feed.Unpublish {
	return feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 2), Incarnation: incarnation, Ended: ended}
}

// newPinnedAda has her camera on a0, pinned by a host on a1. Region b is new to the meeting.
func newPinnedAda(t *testing.T) *world {
	w := newWorld(t, []int{3, 1}, "ab")
	w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: 1}, adasCamera(1))
	w.relays["a1"].camera(meeting, 3, 1)
	w.run(time.Second)
	w.relays["a1"].pin(2)
	w.expectFloor(2, 3*time.Second, "a0", "a1")
	return w
}

func TestAPinEndsWithItsSourceHoweverThatEnds(t *testing.T) {
	for name, end := range map[string]func(w *world, home, far *relay){
		"left out of a resume far away": func(w *world, home, far *relay) {
			home.send(adaStops(1, false))
			far.EndEarlier(w.now, meeting, 2, 2)
			far.send(feed.Watch{Meeting: meeting, Clients: 1})
		},
		"stopped before it has sent far away": func(_ *world, home, far *relay) {
			home.send(adaStops(1, false))
			far.send(feed.Watch{Meeting: meeting, Clients: 1}, adaStops(2, true))
		},
		"muted between connections": func(w *world, home, _ *relay) {
			home.send(adaStops(1, false))
			w.run(time.Second)
			for _, member := range w.layout.Relays() {
				w.relays[member.Name].Forbid(w.now, meeting, "ada", stopsCamera)
			}
		},
		"expired": func(w *world, home, _ *relay) {
			home.send(adaStops(1, false))
			w.run(25 * time.Second)
		},
		"expired with its home": func(w *world, home, _ *relay) {
			home.down = true
			w.run(25 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPinnedAda(t)
			host, far := w.relays["a1"], w.relays["b0"]
			end(w, w.relays["a0"], far)
			w.run(time.Second)
			host.send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
			w.expectFloor(3, time.Second, "a1")
			far.send(feed.Watch{Meeting: meeting, Clients: 1}, adasCamera(3))
			w.expectFloor(3, 3*time.Second, "a1", "b0")
		})
	}
}

func TestAPinEndsWithASourceWhoseEndItCrosses(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	home, host := w.relays["a0"], w.relays["b0"]
	home.send(feed.Watch{Meeting: meeting, Clients: 1}, adasCamera(1))
	host.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	home.send(adaStops(1, true))
	w.run(10 * time.Millisecond)
	host.pin(2)
	w.run(time.Second)
	home.send(adasCamera(1))
	w.expectFloor(0, time.Second, "a0", "b0")
}

func TestAPinOutlivesALongCutThatItsSourceHasMovedAcross(t *testing.T) {
	w := newPinnedAda(t)
	far := w.relays["b0"]
	far.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	w.shape("ab", 0, 1)
	w.relays["a0"].send(adaStops(1, false))
	far.send(adasCamera(2))
	w.run(30 * time.Second)
	w.shape("ab", 0, 0)
	if w.run(5 * time.Second); !far.pinned || !w.relays["a1"].pinned {
		t.Error("the pin is lost")
	}
}

func TestAnEarlierEndOfItsSourceLiftsNoPin(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	first, next := w.relays["a0"], w.relays["b0"]
	first.send(feed.Watch{Meeting: meeting, Clients: 1}, adasCamera(1))
	next.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	w.shape("ab", 0, 1)
	first.send(adaStops(1, true))
	w.run(time.Second)
	next.send(adasCamera(2))
	next.pin(2)
	w.shape("ab", 0, 0)
	if w.run(5 * time.Second); !first.pinned || !next.pinned {
		t.Error("the pin is lost")
	}
}

func TestAnEncodersPinOutlivesALongCutOfItsRelay(t *testing.T) {
	w := newWorld(t, []int{3})
	host := w.relays["a1"]
	host.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.relays["a0"].encode(mainFeed, "studio")
	w.run(time.Second)
	host.pin(mainFeed)
	w.separate(func(relay cluster.Relay) bool { return relay.Name == "a0" })
	w.run(25 * time.Second)
	w.cut = nil
	if w.run(5 * time.Second); !host.pinned {
		t.Error("the pin is lost")
	}
}

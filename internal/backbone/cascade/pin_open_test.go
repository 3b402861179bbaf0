package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/lab/known"
)

func TestAPinOutlivesTheOnlyRelayOfItsMeetingAndRegion(t *testing.T) {
	known.Bug(t, "bug-pin-lost-with-its-relay", "the pin is lost", func(t *testing.T) {
		w := newWorld(t, []int{1, 2}, "ab")
		first, next := w.relays["a0"], w.relays["b0"]
		first.publish(1, 1)
		w.run(3 * time.Second)
		confirmed := first.pin(1)
		first.down = true
		w.run(time.Second)
		next.publish(1, 2)
		if w.run(time.Second); confirmed && !next.pinned {
			t.Error("the pin is lost")
		}
	})
}

func TestAPinEndsWithASourceThatExpiresInACut(t *testing.T) {
	known.Bug(t, "bug-pin-outlives-its-source", "is with 2, want 3", func(t *testing.T) {
		w := newPinnedAda(t)
		w.shape("ab", 0, 1)
		w.relays["a0"].send(adaStops(1, false))
		w.run(25 * time.Second)
		w.relays["a1"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 3)})
		w.expectFloor(3, time.Second, "a1")
		w.relays["a0"].send(adasCamera(2))
		w.expectFloor(3, 3*time.Second, "a1")
	})
}

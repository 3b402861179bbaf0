package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
)

func TestARestatedClaimDoesNotUndoALaterOne(t *testing.T) {
	for name, lead := range map[string]time.Duration{"that is known": time.Second, "that is on its way": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, []int{2, 2}, "ab")
			w.relays["a0"].publish(1, 1)
			w.relays["b0"].publish(2, 1)
			w.run(time.Second)
			w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 1), Ago: 500 * time.Millisecond})
			w.expectFloor(1, 2*time.Second, "a0", "b0")
			w.relays["b0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 2)})
			w.run(lead)
			w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, 1), Ago: 2*time.Second + lead})
			w.expectFloor(2, time.Second, "a0", "b0")
		})
	}
}

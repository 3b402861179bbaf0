package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// b0 hears that a panel has ended before the home does, and its viewer wants a source that was left out.
func TestNoKeyframeIsSpentOffAirForAViewerWhoKnowsALaterScene(t *testing.T) {
	for _, homeHears := range []bool{true, false} {
		w := newWorld(t, []int{1, 1}, "ab")
		home, far := w.relays["a0"], w.relays["b0"]
		home.publish(1, 1)
		far.send(oneClient)
		w.pin(media.NobodyOnAir)
		w.run(3 * time.Second)
		before := home.asked[protocol.Low]
		far.SetPin(w.now, meeting, w.pinVersion+1, media.Pin{})
		far.watch(protocol.Low)
		if w.run(feed.KeyframeInterval / 2); home.asked[protocol.Low] != before {
			t.Error("the sender was asked while it was off air")
		}
		if homeHears {
			home.SetPin(w.now, meeting, w.pinVersion+1, media.Pin{})
			home.advance()
		}
		w.run(2 * feed.KeyframeInterval)
		if frames := far.frames[protocol.Low]; len(frames) == 0 || frames[0].Packets[0].OffAir == homeHears {
			t.Errorf("the home has heard: %t, and the viewer has %d frames, from the wrong keyframe if any", homeHears, len(frames))
		}
	}
}

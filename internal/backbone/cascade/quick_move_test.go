package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/protocol"
)

func TestASenderThatIsBackWithinATrunksRoundTripLosesNoPacket(t *testing.T) {
	for away := 5 * time.Millisecond; away <= 80*time.Millisecond; away += 5 * time.Millisecond {
		w := newWorld(t, []int{3, 1, 1}, "ab", "bc")
		w.shape("ab", 0, 0)
		w.shape("bc", 0, 0)
		old, home, far := w.relays["a0"], w.relays["a1"], w.relays["c0"]
		old.publish(1, 1)
		w.watchEverywhere()
		w.run(3 * time.Second)
		old.paused = media.AllLayers
		old.send(feed.Unpublish{Source: media.KeyOf(meeting, 1), Incarnation: 1})
		w.run(away)
		moved := w.now
		home.publish(1, 2)
		w.run(2 * time.Second)
		if gap := far.longestGap(protocol.Low, moved); gap > 200*time.Millisecond {
			t.Errorf("after %v away, the far relay had no frame for %v", away, gap)
		}
	}
}

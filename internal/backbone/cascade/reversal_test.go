package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// Each relay's former parent is then its child, and has none of the tickets that lead back.
func TestASenderThatMovesAcrossItsTreeNeedsOnlyItsOpeningKeyframe(t *testing.T) {
	w := newWorld(t, []int{3, 3, 3}, "ab", "bc")
	old, home := w.relays["a0"], w.relays["c0"]
	old.publish(1, 1)
	w.watchEverywhere()
	w.run(3 * time.Second)
	old.paused = media.AllLayers
	w.run(500 * time.Millisecond)
	moved, waiting := w.now, map[*relay]bool{}
	home.publish(1, 2)
	for range 1000 {
		for _, member := range w.layout.Relays() {
			if r := w.relays[member.Name]; r != home && r.sources[1].Incarnation == 2 && !waiting[r] {
				waiting[r] = true
				r.send(feed.WantKeyframe{Source: media.KeyOf(meeting, 1), Incarnation: 2, Layer: protocol.Low})
			}
		}
		w.run(time.Millisecond)
	}
	for r := range waiting {
		if gap := r.longestGap(protocol.Low, moved); gap > 400*time.Millisecond {
			t.Errorf("%s had no frame for %v", r.Name, gap)
		}
	}
	if asked := home.asked[protocol.Low]; asked > 1 || len(waiting) != 8 { // the opening keyframe answers the first
		t.Errorf("%d keyframes were asked for, and %d relays heard of the move", asked, len(waiting))
	}
}

package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// A parent drops a need for a layer that it has not been asked for.
func TestANeedThatCameAheadOfItsDemandDoesNotSilenceTheNext(t *testing.T) {
	w := newWorld(t, []int{2})
	home, viewer := w.relays["a0"], w.relays["a1"]
	home.publish(1, 1)
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(3 * time.Second)
	need := feed.WantKeyframe{Source: media.KeyOf(meeting, 1), Incarnation: 1, Layer: protocol.Low}
	viewer.send(need)
	w.run(10 * time.Millisecond)
	viewer.send(feed.Want{Meeting: meeting, Source: 1, Layers: media.Only(protocol.Low)}, need)
	if w.run(100 * time.Millisecond); len(viewer.frames[protocol.Low]) == 0 {
		t.Error("no keyframe has come")
	}
}

func TestTheBaseLayerGetsAKeyframeOnlyWhenAWatchedLayerPausesAlone(t *testing.T) {
	for paused, want := range map[media.LayerSet]int{0: 0, media.AllLayers: 0, media.Only(protocol.Medium): 0, media.Only(protocol.High): 1} {
		w := newWorld(t, []int{1, 1}, "ab")
		home, viewer := w.relays["a0"], w.relays["b0"]
		home.publish(1, 1)
		w.run(3 * time.Second)
		viewer.watch(protocol.High)
		w.run(2 * time.Second)
		home.paused = paused
		w.run(700 * time.Millisecond)
		if played := min(1, len(viewer.frames[protocol.Low])); played != want || home.asked[protocol.Low] != want {
			t.Errorf("layers %03b paused: %d requests, and %d frames of the base layer", paused, home.asked[protocol.Low], len(viewer.frames[protocol.Low]))
		}
	}
}

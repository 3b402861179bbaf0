package edge

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestALargeMeetingsNewTilesStartFromTheCacheWhileItsSpeakerKeepsChanging(t *testing.T) {
	for count, renews := range map[int]bool{100: false, 5000: true} {
		w := newWorld(t)
		w.keptFor = feed.FrameSpan
		w.addCameras(4)
		w.shard.Handle(w.now, feed.CountChanged{Meeting: room, Count: count})
		w.addViewer(viewerSession(4), netem.Shape{}).watch(1, 2, 3, 4)
		v := w.addViewer(viewerSession(2), netem.Shape{})
		waits := 0
		for change := range protocol.SourceID(12) {
			speaker, tile, at := 1+change%2, 3+change%2, w.now
			w.shard.Handle(at, feed.ActiveSpeakerChanged{Meeting: room, Source: speaker})
			v.watch(speaker, tile)
			w.run(2100 * ms)
			if change > 1 && v.frames(tile, at)[0].captured >= at {
				waits++
			}
		}
		if (waits == 0) != renews {
			t.Errorf("among %d people, %d of 10 new tiles waited for a fresh keyframe", count, waits)
		}
		w.run(5 * time.Second)
		base := &w.cameras[2].layers[protocol.Low]
		before := len(base.asked)
		if w.run(5 * time.Second); len(base.asked) > before {
			t.Errorf("among %d people, keyframes are still asked for after the last change", count)
		}
	}
}

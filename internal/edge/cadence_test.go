package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

func TestManyClientsAreFlushedTogetherAsEverySecondFrameComes(t *testing.T) {
	w := newWorld(t)
	w.addCameras(3)
	w.shard.SetPacked(true)
	for range 3 {
		w.addViewer(viewerSession(3), netem.Shape{}).watch(1, 2, 3)
		w.run(1100 * ms)
	}
	start := w.now
	w.run(2 * time.Second)
	flushes := map[mono.Time]bool{}
	for _, v := range w.viewers {
		for _, p := range v.frames(1, start) {
			if flushes[p.at] = true; p.at.Sub(p.captured) > frameHold {
				t.Fatalf("a frame of the stage waited %v", p.at.Sub(p.captured))
			}
		}
	}
	if len(flushes) < 29 || len(flushes) > 31 {
		t.Errorf("60 frames left at %d instants", len(flushes))
	}
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestABaseLayerThatIsWithheldBetweenTwoFramesNeedsNoKeyframe(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	v := w.addViewer(viewerSession(2), netem.Shape{})
	v.watch(1, 2)
	tile := w.cameras[1]
	for w.run(4 * time.Second); tile.layers[protocol.Low].nextAt.Sub(w.now)/ms != 25; {
		w.run(ms)
	}
	tile.deaf = true
	w.change(2, func(e *feed.SourceChanged) { e.Withheld = media.AllLayers })
	w.run(20 * ms)
	w.change(2, func(e *feed.SourceChanged) { e.Withheld = 0 })
	start := w.now
	if w.run(time.Second); len(v.frames(2, start)) < 14 {
		t.Errorf("the tile played %d frames", len(v.frames(2, start)))
	}
	v.expect(2, protocol.Low, "")
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/netem"
)

func TestAMovedViewerStartsAtACachedKeyframeOnlyFromItsTimeWithNoMedia(t *testing.T) {
	for quietMs, starts := range map[uint32]bool{0: false, 200: false, 800: true, 1 << 31: true} {
		w := newWorld(t)
		camera := w.addCamera(1, 1)
		w.run(5 * time.Second)
		w.addResumed().watch(1) // its keyframe shuts the gate
		camera.layers[0].key = true
		w.run(400 * ms)
		camera.deaf = true
		session := viewerSession(1)
		session.Resumed, session.QuietMs = true, quietMs
		late := w.addViewer(session, netem.Shape{})
		late.watch(1)
		w.run(200 * ms)
		if layer, _ := late.client.subscriber.Playing(1); (layer != media.NoLayer) != starts {
			t.Errorf("after %d ms with no media it plays %v", quietMs, layer)
		}
	}
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestInACrowdOnlyChangedTilesAskForKeyframesAfterTheSpeaker(t *testing.T) {
	for _, count := range []int{crowdFrom - 1, crowdFrom} {
		w := newWorld(t)
		w.addCameras(5)
		w.cameras[0].client.TakeFloor(0)
		w.shard.Handle(w.now, feed.CountChanged{Meeting: room, Count: count})
		v := w.addViewer(viewerSession(3), netem.Shape{})
		v.watch(1, 2, 3)
		w.run(4 * time.Second)

		start := w.now
		w.cameras[1].client.TakeFloor(0)
		w.run(10 * ms)
		v.watch(2, 1, 4)
		newcomer := w.addViewer(viewerSession(2), netem.Shape{})
		newcomer.watch(2, 5)
		w.run(speakerFirst - 20*ms)
		v.expect(2, protocol.High, "")
		v.expect(1, protocol.Low, "")
		newcomer.expect(5, protocol.Low, "")
		asked := w.cameras[3].layers[protocol.Low].asked
		if waits := len(asked) == 0 || asked[len(asked)-1] < start; waits != (count >= crowdFrom) {
			t.Errorf("with %d clients, the new tile waits for the speaker: %v", count, waits)
		}
		w.run(200 * ms)
		v.expect(4, protocol.Low, "")
	}
}

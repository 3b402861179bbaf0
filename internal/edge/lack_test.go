package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestASendersMoveDoesNotPutOffTheNoticeOfALowerLayer(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.stuck = media.Only(protocol.High)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(1500 * ms)
	w.cameras[0].client.Detach(false)
	w.cameras = nil
	w.addCamera(1, 2)
	w.run(time.Second + 400*ms)
	v.expect(1, protocol.Low, protocol.SourceStalled)
}

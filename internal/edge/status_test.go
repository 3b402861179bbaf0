package edge

import (
	"slices"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

func TestASlowHandshakeDoesNotPutOffTheNoticeOfAStall(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.stuck = media.AllLayers
	var reasons []protocol.Reason
	session := viewerSession(1)
	session.Notify = func(n *Notice) { reasons = append(reasons, n.Reason) }
	c := w.shard.Attach(w.now, session)
	c.SetView(w.now, viewOf(1, 1))
	w.run(1700 * ms)
	c.Connect(w.now, &clearLink{rtp: func([]byte) {}, rtcp: func([]byte) {}})
	if w.run(1000 * ms); !slices.Contains(reasons, protocol.SourceStalled) {
		t.Errorf("after 2.7 s with no media it was told %q", reasons)
	}
}

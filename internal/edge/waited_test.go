package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestAJoinThatHasQueuedStartsFromAKeyframeThatCameMeanwhile(t *testing.T) {
	for _, readFirst := range []bool{false, true} {
		w := newWorld(t)
		began := w.now
		w.addCameras(1)
		w.run(200 * ms)
		session := viewerSession(1)
		session.Resumed, session.Waited = true, 199*ms
		if readFirst {
			session.Waited = w.now.Sub(began)
		}
		v, attached := w.addViewer(session, netem.Shape{}), w.now
		w.vouchSince(1, began)
		v.watch(1)
		w.run(1500 * ms)
		if cached := v.played[0].captured < attached; cached != readFirst {
			t.Errorf("its join was read before the keyframe: %t, and it started from that: %t", readFirst, cached)
		}
	}
}

func TestAMovedViewerOpensWithTheBaseLayerUnlessItsMarksShowTheHigher(t *testing.T) {
	for _, had := range []protocol.Layer{protocol.Low, protocol.High} {
		w := newWorld(t)
		began := w.now
		w.addCameras(1)
		w.run(200 * ms)
		session := viewerSession(1)
		session.Resumed, session.Waited = true, w.now.Sub(began)
		session.Marks = []protocol.Mark{{Source: 1, Origin: protocol.NewOrigin(had, 0, 1)}}
		v := w.addViewer(session, netem.Shape{})
		w.vouchSince(1, began)
		v.watch(1)
		w.run(time.Second)
		if first := v.played[0].layer; first != had {
			t.Errorf("it had %v, and opened with %v", had, first)
		}
		v.expect(1, protocol.High, "")
	}
}

package edge

import (
	"testing"

	"trunkline/internal/lab/netem"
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

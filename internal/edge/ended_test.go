package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// addViewerOfAnEnd has seen the camera end in an incarnation. Here it is still in its first, whose home vouches for it.
func addViewerOfAnEnd(t *testing.T, goneIn uint32) (*world, *viewer) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(gatherFor)
	session := viewerSession(1)
	session.Gone, session.GoneIn = []protocol.SourceID{1}, map[protocol.SourceID]uint32{1: goneIn}
	return w, w.addViewer(session, netem.Shape{})
}

func (v *viewer) wasToldOfTheCamera() bool {
	return slices.ContainsFunc(v.notices, func(m protocol.Message) bool { return len(m.Sources) > 0 })
}

func TestNoIncarnationIsListedThatIsEarlierThanTheOneThatEnded(t *testing.T) {
	for goneIn, want := range map[uint32]bool{1: true, 2: false} {
		w, v := addViewerOfAnEnd(t, goneIn)
		if w.run(2 * gatherFor); v.wasToldOfTheCamera() != want {
			t.Errorf("after an end in incarnation %d, listed is not %t", goneIn, want)
		}
	}
}

func TestTheIncarnationThatEndedIsListedOnlyOnANewWordOfItsHome(t *testing.T) {
	for _, after := range []time.Duration{500 * ms, 2 * gatherFor} {
		w, v := addViewerOfAnEnd(t, 2)
		w.run(after)
		w.homesSilent = true
		w.cameras[0].client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 2, Since: 7}})
		if w.run(2 * gatherFor); v.wasToldOfTheCamera() {
			t.Errorf("after %v it is listed, though its end may be right behind", after)
		}
		w.homesSilent = false
		w.answerQuestions()
		if w.run(time.Second); !v.wasToldOfTheCamera() {
			t.Errorf("after %v it is not listed, though it is back", after)
		}
	}
}

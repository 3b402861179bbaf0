package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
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

// moveBesideASilentCamera has a viewer say that the camera has ended, and lets its home vouch for it throughout a time.
func moveBesideASilentCamera(t *testing.T, goneIn map[protocol.SourceID]uint32, farthest, span time.Duration) (*world, *viewer) {
	w := newWorldOfSilentHomes(t)
	for i := range w.cameras[0].layers {
		w.cameras[0].layers[i].off = true
	}
	session := viewerSession(1)
	session.Gone, session.GoneIn = []protocol.SourceID{1}, goneIn
	v := w.addViewer(session, netem.Shape{})
	w.shard.Handle(w.now, feed.Farthest{Meeting: room, RoundTrip: farthest})
	w.keepAnswering(span)
	return w, v
}

func (w *world) keepAnswering(span time.Duration) {
	for range span / (100 * ms) {
		w.answerQuestions()
		w.run(100 * ms)
	}
}

func TestAnEndWithNoIncarnationWaitsForItsNewsToCrossALaggingTrunk(t *testing.T) {
	const lag = 2 * time.Second
	w, v := moveBesideASilentCamera(t, nil, 2*lag, lag)
	w.cameras[0].client.Detach(true)
	if w.run(10 * time.Second); v.wasToldOfTheCamera() {
		t.Error("the ended source was listed again")
	}
	if _, v := moveBesideASilentCamera(t, nil, 2*lag, 2*lag+200*ms); !v.wasToldOfTheCamera() {
		t.Error("a source that is back is not listed, though no news of its end has come")
	}
	if _, v := moveBesideASilentCamera(t, map[protocol.SourceID]uint32{1: 1}, 2*lag, 200*ms); !v.wasToldOfTheCamera() {
		t.Error("a client that names the incarnation waits too")
	}
}

func TestAnEndInTheFirstIncarnationNamesIt(t *testing.T) {
	w, v := addViewerOfAnEnd(t, 1)
	w.shard.Handle(w.now, feed.SourceGone{Meeting: room, ID: 1, Incarnation: 1})
	if end := v.notices[len(v.notices)-1]; end.GoneIn[1] != 1 {
		t.Errorf("it was told %+v", end)
	}
}

// The camera's sender resumed and left beyond a cut, so its region is not in reach, and no news comes.
func TestAnEndWithNoIncarnationHoldsAcrossACut(t *testing.T) {
	for name, c := range map[string]struct {
		then   func(*world)
		listed bool
	}{
		"the cut lasts": {func(*world) {}, false},
		"it heals, and the end comes": {func(w *world) {
			w.cut = false
			w.answerQuestions()
			w.cameras[0].client.Detach(true)
		}, false},
		"it heals, and the camera was only resting": {func(w *world) { w.cut = false }, true},
		"the camera sends": {func(w *world) {
			for i := range w.cameras[0].layers {
				w.cameras[0].layers[i].off = false
			}
		}, true},
	} {
		w, v := moveBesideASilentCamera(t, nil, 100*ms, 0)
		w.cut = true
		w.keepAnswering(5 * time.Second)
		c.then(w)
		if w.keepAnswering(2 * time.Second); v.wasToldOfTheCamera() != c.listed {
			t.Errorf("%s: listed is not %t", name, c.listed)
		}
	}
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
)

// The camera's sender may have left beyond a cut, where no news of that comes from.
func TestGoingLiveListsNoSourceThatLeftBeyondACut(t *testing.T) {
	for _, away := range []media.Phase{media.Held, media.Rehearsing} {
		w := newWorld(t)
		w.addCameras(1)
		v := w.addViewer(viewerSession(1), netem.Shape{})
		w.run(time.Second)
		w.cut = true
		w.change(1, func(s *feed.SourceChanged) { s.Unreachable = true })
		v.client.SetPhase(w.now, away, nil)
		v.notices = nil
		v.client.SetPhase(w.now, media.Live, nil)
		if w.run(2 * gatherFor); v.wasToldOfTheCamera() {
			t.Errorf("after phase %d, it is listed again", away)
		}
		w.cut = false
		w.change(1, func(s *feed.SourceChanged) { s.Unreachable = false })
		if w.answerQuestions(); !v.wasToldOfTheCamera() {
			t.Errorf("after phase %d, it is not listed though its home has vouched for it", away)
		}
	}
}

// The backstage has a stale entry, from a home that the camera's sender had left before it ended.
func TestGoingBackstageListsNoSourceThatEndedOnAir(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	w.run(time.Second)
	stale := w.directory[1]
	stale.Meeting, w.homesSilent = media.BackstageOf(room), true
	w.shard.Handle(w.now, feed.SourceGone{Meeting: room, ID: 1})
	v.notices = nil
	v.client.SetPhase(w.now, media.Rehearsing, nil)
	if w.shard.Handle(w.now, stale); v.wasToldOfTheCamera() {
		t.Error("it is listed again")
	}
}

func TestGoingLiveListsAtOnceWhatTheAudienceHasNeverSeen(t *testing.T) {
	w := newWorld(t)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.client.SetPhase(w.now, media.Held, nil)
	w.homesSilent = true
	w.addCameras(1)
	w.run(time.Second)
	if v.client.SetPhase(w.now, media.Live, nil); !v.wasToldOfTheCamera() {
		t.Error("it waits for its home")
	}
}

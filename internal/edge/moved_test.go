package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// listsTheCamera reports whether the viewer, which had source 1 from its last relay, still has it listed.
func (v *viewer) listsTheCamera() bool {
	listed := true
	for _, notice := range v.notices {
		listed = listed && !notice.Full || slices.ContainsFunc(notice.Sources, func(s protocol.Source) bool { return s.ID == 1 })
	}
	return listed
}

func newWorldOfSilentHomes(t *testing.T) *world {
	w := newWorld(t)
	w.addCameras(1)
	w.homesSilent = true
	w.run(gatherFor)
	return w
}

func TestASourceThatWasLeftOutIsNotListedOnAnOlderWord(t *testing.T) {
	w := newWorldOfSilentHomes(t)
	v, asked := w.addResumed(), w.now
	w.run(gatherFor + calmInterval + 100*ms)
	w.shard.Handle(w.now, feed.Vouched{Source: media.KeyOf(room, 1), Asked: asked})
	if w.run(100 * ms); v.listsTheCamera() {
		t.Error("it is listed, though it may have ended since its home spoke")
	}
	w.answerQuestions()
	if w.run(100 * ms); !v.listsTheCamera() {
		t.Error("it is not listed on a new word")
	}
}

func TestAMovedClientKeepsItsListWhileAnswersCrossALaggingTrunk(t *testing.T) {
	const roundTrip = 4 * time.Second
	w := newWorldOfSilentHomes(t)
	v := w.addResumed()
	w.shard.Handle(w.now, feed.Farthest{Meeting: room, RoundTrip: roundTrip})
	if w.run(roundTrip + time.Second); !v.listsTheCamera() {
		t.Error("a live source was dropped before its home could answer")
	}
	if w.run(2 * roundTrip); v.listsTheCamera() {
		t.Error("a source whose home never answers stays listed")
	}
}

func TestAMovedClientIsSoonToldOfAPictureThatStands(t *testing.T) {
	w := newWorldOfSilentHomes(t)
	v := w.addResumed()
	v.watch(1)
	w.run(time.Second)
	v.expect(1, media.NoLayer, protocol.SourceStalled)
	w.homesSilent = false
	w.answerQuestions()
	w.run(2 * time.Second)
	v.expect(1, protocol.High, "")
}

func TestAMovedClientIsToldOfANewStagesLowerLayerAtOnceOnlyIfItHasHadNoBetter(t *testing.T) {
	for stuck, want := range map[media.LayerSet]bool{0: false, media.Only(protocol.High): true} {
		w := newWorld(t)
		w.addCameras(2)
		w.stuck = stuck
		session := viewerSession(2)
		session.Resumed = true
		v := w.addViewer(session, netem.Shape{})
		v.watch(1, 2)
		w.run(1500 * ms)
		w.stuck = media.Only(protocol.High)
		v.watch(2, 1)
		w.run(200 * ms)
		told := slices.ContainsFunc(v.statuses(2), func(status protocol.Message) bool { return status.Reason == protocol.SourceStalled })
		if told != want {
			t.Errorf("with layers %v stuck, it was told of a stall: %t", stuck, told)
		}
	}
}

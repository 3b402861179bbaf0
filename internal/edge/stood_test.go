package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func (w *world) addStood(stoodMs uint32) *viewer {
	session := viewerSession(1)
	session.Resumed, session.StoodMs = true, map[protocol.SourceID]uint32{1: stoodMs}
	return w.addViewer(session, netem.Shape{})
}

func (v *viewer) wasToldOfAStall() bool {
	return slices.ContainsFunc(v.notices, func(m protocol.Message) bool { return m.Source == 1 && m.Reason == protocol.SourceStalled })
}

func TestAPictureThatStoodBeforeAMoveHasItsNoticeWhenThatWasDue(t *testing.T) {
	for _, viewKnown := range []bool{true, false} {
		w := newWorldOfSilentHomes(t)
		v := w.addStood(1600)
		if viewKnown {
			v.watch(1)
		}
		if w.run(150 * ms); v.wasToldOfAStall() {
			t.Errorf("view known %t: it is told early", viewKnown)
		}
		if w.run(150 * ms); !v.wasToldOfAStall() {
			t.Errorf("view known %t: it is not told", viewKnown)
		}
		v.watch(1)
		w.homesSilent = false
		w.answerQuestions()
		w.run(2 * time.Second)
		v.expect(1, protocol.High, "")
	}
}

func TestAPictureThatPlaysAgainInTimeHasNoNotice(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(gatherFor)
	v := w.addStood(300)
	v.watch(1)
	w.run(time.Second)
	v.notices = nil
	if w.run(2 * time.Second); v.wasToldOfAStall() {
		t.Error("it is told of a picture that plays")
	}
}

func TestAStandingStageHasItsNoticeThoughTheRelayFollowsAnother(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.cameras[1].client.TakeFloor(0, 0)
	w.homesSilent = true
	w.run(gatherFor)
	v := w.addStood(1600)
	v.watch(0)
	if w.run(300 * ms); !v.wasToldOfAStall() {
		t.Errorf("it was told only %+v", v.notices)
	}
}

func TestAStandingPictureHasItsNoticeBeforeTheHandshakeEnds(t *testing.T) {
	w := newWorldOfSilentHomes(t)
	v, session := &viewer{world: w}, viewerSession(1)
	session.Resumed, session.StoodMs = true, map[protocol.SourceID]uint32{1: 2500}
	session.Notify = func(n *Notice) { v.notices = append(v.notices, n.Message) }
	w.shard.Attach(w.now, session)
	if w.run(50 * ms); !v.wasToldOfAStall() {
		t.Errorf("it was told only %+v", v.notices)
	}
}

func TestAFollowerDoesNotGoOnBelievingInItsLastRelaysSpeaker(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.cameras[1].client.TakeFloor(0, 0)
	w.homesSilent = true
	w.run(gatherFor)
	session := viewerSession(1)
	session.Resumed = true
	v := w.addViewer(session, netem.Shape{})
	v.watch(0)
	floors := func() (all []protocol.SourceID) {
		for _, m := range v.notices {
			if m.Type == protocol.Floor {
				all = append(all, m.Source)
			}
		}
		return all
	}
	if w.run(2300 * ms); !slices.Equal(floors(), []protocol.SourceID{0}) {
		t.Errorf("it was told of the speakers %v", floors())
	}
	w.run(time.Second)
	w.homesSilent = false
	w.answerQuestions()
	if w.run(time.Second); !slices.Equal(floors(), []protocol.SourceID{0, 2}) {
		t.Errorf("in the end it was told of the speakers %v", floors())
	}
}

package edge

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/media"
	"trunkline/protocol"
)

func (w *world) addResumed(marks ...protocol.Mark) *viewer {
	session := viewerSession(1)
	session.Resumed, session.Marks = true, marks
	return w.addViewer(session, netem.Shape{})
}

func TestNothingFromBeforeAMoveIsSentHoweverLateItComes(t *testing.T) {
	otherSource := []protocol.Mark{{Source: 9, Origin: 1}}
	for _, marks := range [][]protocol.Mark{nil, otherSource} {
		t.Run(fmt.Sprint(len(marks), " marks"), func(t *testing.T) {
			w := newWorld(t)
			w.lagging = true
			w.addCameras(1)
			w.run(8 * time.Second)
			v, moved := w.addResumed(marks...), w.now
			v.watch(1)
			w.lagging = false
			for _, packet := range w.late {
				w.assemble(packet)
			}
			w.run(2 * time.Second)
			if v.expect(1, protocol.High, ""); v.played[0].captured < moved {
				t.Errorf("it was sent a frame from %v before its move", moved.Sub(v.played[0].captured))
			}
		})
	}
}

func TestANewIncarnationIsVouchedForAgain(t *testing.T) {
	w := newWorld(t)
	first := w.addCamera(1, 1)
	w.run(100 * ms)
	v := w.addResumed()
	w.run(100 * ms)
	first.client.Detach(false)
	w.cameras, w.homesSilent = nil, true
	w.addCamera(1, 2)
	v.watch(1)
	if w.run(1500 * ms); len(v.played) > 0 {
		t.Fatal("it played with no word from the new home")
	}
	w.answerQuestions()
	w.run(1500 * ms)
	v.expect(1, protocol.High, "")
}

func TestAClientThatHasMovedIsToldOnlyOfSourcesThatAreVouchedFor(t *testing.T) {
	w := newWorld(t)
	w.addCameras(3)
	w.run(gatherFor)
	reach := func(id protocol.SourceID, lost bool) {
		w.change(id, func(e *feed.SourceChanged) { e.Unreachable = lost })
		w.answerQuestions()
	}
	reach(1, true)
	reach(2, true)
	w.shard.Handle(w.now, feed.FloorChanged{Meeting: room, Source: 1})
	v := w.addResumed()
	expect := func(after time.Duration, floor protocol.SourceID, want ...protocol.SourceID) {
		t.Helper()
		w.run(after)
		listed, speaker := map[protocol.SourceID]bool{2: true}, protocol.SourceID(2) // from its last relay
		for _, notice := range v.notices {
			if notice.Full {
				clear(listed)
			}
			for _, source := range notice.Sources {
				listed[source.ID] = true
			}
			if notice.Type == protocol.Floor {
				speaker = notice.Source
			}
		}
		if ids := slices.Sorted(maps.Keys(listed)); !slices.Equal(ids, want) || speaker != floor {
			t.Errorf("listed %v with %d speaking, want %v with %d", ids, speaker, want, floor)
		}
	}
	expect(2*time.Second, 2, 2, 3) // it keeps a sender that may be failing over
	reach(2, false)
	expect(1100*ms, 0, 2, 3)
	reach(1, false)
	expect(ms, 1, 1, 2, 3)
}

func TestASenderThatHasMovedHearsAtOnceWhoSpeaks(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(100 * ms)
	w.shard.Handle(w.now, feed.FloorChanged{Meeting: room, Source: 1})
	w.homesSilent = true
	if told := w.addCamera(2, 2).notices; !slices.ContainsFunc(told, func(m protocol.Message) bool { return m.Type == protocol.Floor && m.Source == 1 }) {
		t.Errorf("it would take the floor back, having been told only %+v", told)
	}
}

func TestAFollowerThatHasMovedGetsItsStatusAfterTheFloor(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(100 * ms)
	w.shard.Handle(w.now, feed.FloorChanged{Meeting: room, Source: 1})
	w.change(1, func(e *feed.SourceChanged) { e.Withheld = media.Only(protocol.High) })
	w.homesSilent = true
	v := w.addResumed()
	v.client.SetView(w.now, protocol.View{Stage: &protocol.Tile{Layer: protocol.High}})
	w.run(200 * ms)
	w.answerQuestions()
	w.run(200 * ms)
	floor := slices.IndexFunc(v.notices, func(m protocol.Message) bool { return m.Type == protocol.Floor && m.Source == 1 })
	if floor < 0 || !slices.ContainsFunc(v.notices[floor:], func(m protocol.Message) bool { return m.Reason == protocol.TrunkCongested }) {
		t.Errorf("it was told %+v", v.notices)
	}
}

package edge

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func (w *world) addResumed(marks ...protocol.Mark) *viewer {
	session := viewerSession(1)
	session.Resumed, session.Marks = true, marks
	return w.addViewer(session, netem.Shape{})
}

func TestNothingFromBeforeAMoveIsSentHoweverLateItComes(t *testing.T) {
	otherSource := []protocol.Mark{{Source: 9, Origin: 1, Complete: true}}
	for _, marks := range [][]protocol.Mark{nil, otherSource} {
		t.Run(fmt.Sprint(len(marks), " marks"), func(t *testing.T) {
			w := newWorld(t)
			w.lagging = true
			w.addCameras(1)
			w.run(8 * time.Second)
			v, moved := w.addResumed(marks...), w.now
			v.watch(1)
			for ; w.now.Sub(moved) < 200*ms; w.late = w.late[1:] { // one by one, or they would be too many to replay
				w.assemble(w.late[0])
				w.run(ms)
			}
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

// vouchSince dates all packets of a source, as a home does for those from its last keyframe on.
func (w *world) vouchSince(id protocol.SourceID, since mono.Time) {
	event := feed.Vouched{Source: media.KeyOf(room, id), Asked: w.now}
	for layer := range event.Datings {
		event.Datings[layer][0] = feed.Watermark{After: since}
	}
	w.shard.Handle(w.now, event)
}

func TestOnlyCompleteMarksLetAnotherStreamStartFromBeforeTheMove(t *testing.T) {
	for _, overlap := range []bool{false, true} {
		for _, complete := range []bool{false, true} {
			w := newWorld(t)
			began := w.now
			w.addCameras(1)
			w.run(200 * ms)
			session := viewerSession(1)
			session.Resumed, session.Overlap, session.Marks = true, overlap, []protocol.Mark{{Source: 9, Origin: 1, Complete: complete}}
			v, moved := w.addViewer(session, netem.Shape{}), w.now
			v.client.TakeOver(w.now, session.Marks)
			w.vouchSince(1, began)
			v.watch(1)
			w.run(2 * time.Second)
			if v.expect(1, protocol.High, ""); v.played[0].captured < moved != complete {
				t.Errorf("overlap %v, complete %v: its first frame is from %v after its move", overlap, complete, v.played[0].captured.Sub(moved))
			}
		}
	}
}

func TestOnlyCompleteMarksLetAnotherVoiceBeHeardFromBeforeTheMove(t *testing.T) {
	for _, complete := range []bool{false, true} {
		p := newParty(t, 2, 3)
		began, listener := p.now, p.people[1]
		p.homesSilent = true
		p.run(200 * ms)
		listener.client.subscriber.TakeMarks(p.now, []protocol.Mark{{Source: 9, Origin: 1, Complete: complete}})
		p.vouchSince(101, began)
		listener.heard = nil
		if p.talk(200*ms, usual); len(listener.heard) > 0 != complete {
			t.Errorf("complete %v: it heard %d packets that may be from before its move", complete, len(listener.heard))
		}
	}
}

func TestARelayVouchesForNoMarksSoonAfterIncompleteOnes(t *testing.T) {
	for wait, want := range map[time.Duration]bool{marksCover / 2: false, marksCover: true} {
		w := newWorld(t)
		w.addCameras(1)
		v := w.addResumed(protocol.Mark{Source: 9, Origin: 1})
		v.watch(1)
		w.run(wait)
		if marks := v.client.HandOver(w.now); (len(marks) > 0 && marks[0].Complete) != want {
			t.Errorf("after %v it gave %v", wait, marks)
		}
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
	resumed, afresh := viewerSession(1), viewerSession(1)
	resumed.Resumed, afresh.Gone = true, []protocol.SourceID{1}
	t.Run("resumed", func(t *testing.T) { checkListsAfterAMove(t, resumed) })
	t.Run("with a new session", func(t *testing.T) { checkListsAfterAMove(t, afresh) })
}

func checkListsAfterAMove(t *testing.T, session Session) {
	w := newWorld(t)
	w.addCameras(3)
	w.run(gatherFor)
	reach := func(id protocol.SourceID, lost bool) {
		w.change(id, func(e *feed.SourceChanged) { e.Unreachable = lost })
		w.answerQuestions()
	}
	reach(1, true)
	reach(2, true)
	w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1})
	v := w.addViewer(session, netem.Shape{})
	w.change(1, func(e *feed.SourceChanged) { e.Name = "news that may be old" })
	w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1, Pinned: true})
	expect := func(after time.Duration, activeSpeaker protocol.SourceID, want ...protocol.SourceID) {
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
		if ids := slices.Sorted(maps.Keys(listed)); !slices.Equal(ids, want) || speaker != activeSpeaker {
			t.Errorf("listed %v with %d speaking, want %v with %d", ids, speaker, want, activeSpeaker)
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
	w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1})
	w.homesSilent = true
	if told := w.addCamera(2, 2).notices; !slices.ContainsFunc(told, func(m protocol.Message) bool { return m.Type == protocol.Floor && m.Source == 1 }) {
		t.Errorf("it would take the floor back, having been told only %+v", told)
	}
}

func TestAFollowerThatHasMovedGetsItsStatusAfterTheFloor(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(100 * ms)
	w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1})
	w.change(1, func(e *feed.SourceChanged) { e.Withheld = media.Only(protocol.High) })
	w.homesSilent = true
	v := w.addResumed()
	v.client.SetView(w.now, protocol.View{Stage: &protocol.Tile{Layer: protocol.High}})
	w.run(200 * ms)
	w.answerQuestions()
	w.run(200 * ms)
	activeSpeaker := slices.IndexFunc(v.notices, func(m protocol.Message) bool { return m.Type == protocol.Floor && m.Source == 1 })
	if activeSpeaker < 0 || !slices.ContainsFunc(v.notices[activeSpeaker:], func(m protocol.Message) bool { return m.Reason == protocol.TrunkCongested }) {
		t.Errorf("it was told %+v", v.notices)
	}
}

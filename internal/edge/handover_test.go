package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// Two clients of one shard stand for one client's connections to two relays.
func TestAHandoverLeavesNoGapAndRepeatsNothingWhileTheGateIsShut(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.run(100 * ms)
	old := w.addViewer(viewerSession(2), netem.Shape{})
	old.watch(1, 2)
	w.run(3 * time.Second)
	session := viewerSession(2)
	session.Resumed = true
	w.addViewer(session, netem.Shape{}).watch(1, 2) // its keyframes shut the gate
	session.Overlap = true
	next := w.addViewer(session, netem.Shape{})
	next.watch(1, 2)
	if w.run(200 * ms); len(next.played) > 0 {
		t.Fatal("it plays before it has taken over")
	}

	began := w.now
	marks := old.client.HandOver(w.now)
	w.run(30 * ms)
	next.client.TakeOver(w.now, marks)
	w.run(2 * time.Second)
	for id, layer := range map[protocol.SourceID]protocol.Layer{1: protocol.High, 2: protocol.Low} {
		before, after := old.frames(id, began), next.frames(id, began)
		if len(before) == 0 || len(after) == 0 {
			t.Fatalf("source %d: %d frames from the old relay, %d from the next", id, len(before), len(after))
		}
		last, first := before[len(before)-1], after[0]
		if step := first.captured.Sub(last.captured); step <= 0 || first.at.Sub(last.at) > 150*ms || first.layer != layer {
			t.Errorf("source %d goes on at layer %s, %v later, with a frame captured %v later", id, first.layer, first.at.Sub(last.at), step)
		}
		if waited := first.at.Sub(began); waited < 500*ms {
			t.Errorf("source %d: the gate was open after %v, so nothing is proved", id, waited)
		}
	}
}

func TestAClientWhoseMarksNeverComeIsServedAnyway(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	session := viewerSession(1)
	session.Resumed, session.Overlap = true, true
	v := w.addViewer(session, netem.Shape{})
	v.watch(1)
	w.run(longestHold + time.Second)
	v.expect(1, protocol.High, "")
}

// Its last relay plays on meanwhile, so it would be sent each packet by both.
func TestAClientIsHeldWhileItRepeatsItsHandshake(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	session := viewerSession(1)
	session.Resumed, session.Overlap = true, true
	v := w.addViewer(session, netem.Shape{})
	v.watch(1)
	for range 20 {
		w.run(200 * ms)
		v.client.StillConnecting(w.now)
	}
	if w.run(longestHold - 100*ms); len(v.played) > 0 {
		t.Fatal("it plays before it can have asked for its marks")
	}
	w.run(time.Second + 100*ms)
	v.expect(1, protocol.High, "")
}

func TestASourceOutlastsItsSendersHandover(t *testing.T) {
	w := newWorld(t)
	c := w.addCamera(1, 1)
	w.run(time.Second)
	c.client.HandOver(w.now)
	c.client.Detach(false)
	w.run(time.Second)
	if _, listed := w.directory[c.id]; !listed {
		t.Error("the source has ended, though it resumes on the next relay")
	}
}

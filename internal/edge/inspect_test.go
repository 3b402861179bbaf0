package edge

import (
	"math"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func (w *world) tally() inspect.Tally {
	tally := inspect.Tally{Degraded: map[protocol.Reason]int{}}
	w.shard.Tally(w.now, &tally)
	return tally
}

func TestAnOperatorSeesWhatAnUploadLoses(t *testing.T) {
	w := newWorld(t)
	c := w.addCamera(1, 1)
	for _, step := range []struct {
		loss float64
		want inspect.Upload
	}{{0, inspect.Upload{}}, {0.5, inspect.Upload{Loss: 0.5}}, {0, inspect.Upload{}}, {1, inspect.Upload{Stalled: true}}} {
		c.loss = step.loss
		w.run(10 * time.Second)
		got := *c.client.Inspect(w.now).Upload
		if got.Stalled != step.want.Stalled || math.Abs(got.Loss-step.want.Loss) > 0.08 || (len(w.tally().FailingSenders) == 1) != (step.loss > 0) {
			t.Errorf("with a loss of %v: %+v, and these fail: %q", step.loss, got, w.tally().FailingSenders)
		}
	}
}

func TestACameraThatNeverGetsThroughIsStalled(t *testing.T) {
	w := newWorld(t)
	w.addCamera(1, 1).loss = 1
	if failing := w.tally().FailingSenders; len(failing) > 0 {
		t.Errorf("at its start these fail: %q", failing)
	}
	if w.run(5 * time.Second); len(w.tally().FailingSenders) != 1 {
		t.Error("it is not reported")
	}
}

func TestAnOperatorSeesWhoseStageIsFrozen(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	expect := func(when string, reason protocol.Reason) {
		t.Helper()
		slot, frozen := v.client.Inspect(w.now).Slots[0], reason != ""
		if slot.Reason != reason || slot.Frozen != frozen || (w.tally().Frozen == 1) != frozen {
			t.Errorf("%s: %+v, of %d frozen", when, slot, w.tally().Frozen)
		}
	}
	ask := func() {
		request, _ := (&rtcp.PictureLossIndication{MediaSSRC: firstSlotSSRC}).Marshal()
		v.client.ReceiveRTCP(w.now, request)
		w.run(2 * time.Second)
	}
	w.run(3 * time.Second)
	ask()
	expect("after one request for a keyframe", "")
	ask()
	expect("while no keyframe helps", inspect.LastMileLoss)
	w.run(5 * time.Second)
	expect("once it has stopped asking", "")
	w.change(1, func(e *feed.SourceChanged) { e.Withheld = media.Only(protocol.High) })
	if w.run(3 * time.Second); w.tally().Frozen != 0 {
		t.Error("a lower layer counts as frozen")
	}
	w.change(1, func(e *feed.SourceChanged) { e.Unreachable = true })
	w.run(3 * time.Second)
	expect("with no path", protocol.SourceUnreachable)
}

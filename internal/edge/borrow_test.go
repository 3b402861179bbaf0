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

// shutGates has a camera asked for a keyframe of each of some layers.
func (w *world) shutGates(id protocol.SourceID, layers media.LayerSet) {
	for layer := range protocol.Layer(protocol.LayerCount) {
		if layers.Has(layer) {
			w.shard.Handle(w.now, feed.KeyframeWanted{Source: media.KeyOf(room, id), Incarnation: 1, Layer: layer, After: w.newest[streamID{id, layer}]})
		}
	}
	w.wakeAt = w.now
	w.run(100 * ms)
}

func TestABrokenStageTakesTheBaseLayerAtOnceAndThenItsOwn(t *testing.T) {
	for _, told := range []bool{true, false} {
		w := newWorld(t)
		camera := w.addCamera(1, 1)
		v := w.addViewer(viewerSession(1), netem.Shape{})
		v.watch(1)
		w.run(5 * time.Second)
		since, asked := w.now, len(camera.layers[protocol.Medium].asked)
		w.stuck = media.Only(protocol.High)
		if told {
			w.shard.Handle(w.now, feed.Broken{Source: media.KeyOf(room, 1), Incarnation: 1, Layer: protocol.High})
		}
		w.run(800 * ms)
		if gap := v.longestGap(1, since); (gap < 200*ms) != told {
			t.Errorf("told of the break: %t; the picture stood for %v", told, gap)
		}
		if len(camera.layers[protocol.Medium].asked) != asked {
			t.Error("the medium layer's gate was spent")
		}
		w.stuck = 0
		w.run(2 * time.Second)
		v.expect(1, protocol.High, "")
	}
}

func TestAViewerWithNoMarksBorrowsALowerLayerWhoseGateIsOpen(t *testing.T) {
	low, medium, high := media.Only(protocol.Low), media.Only(protocol.Medium), media.Only(protocol.High)
	for _, c := range []struct {
		asked, first protocol.Layer
		shut         media.LayerSet
		waits        bool
	}{
		{protocol.High, protocol.Low, high, false},
		{protocol.High, protocol.Medium, low | high, false},
		{protocol.Medium, protocol.Low, medium, false},
		{protocol.Low, protocol.Low, low, true},
	} {
		w := newWorld(t)
		w.addCamera(1, 1)
		w.run(5 * time.Second)
		w.shutGates(1, c.shut)
		v, since := w.addResumed(), w.now
		view := viewOf(1, 1)
		view.Stage.Layer = c.asked
		v.client.SetView(w.now, view)
		w.run(3 * time.Second)
		frames := v.frames(1, since)
		if took := frames[0].at.Sub(since); frames[0].layer != c.first || (took > 300*ms) != c.waits {
			t.Errorf("asked for %v with gates %03b shut, it began with %v after %v", c.asked, c.shut, frames[0].layer, took)
		}
		if slices.ContainsFunc(frames, func(p played) bool { return p.layer > c.asked }) {
			t.Errorf("it was sent more than %v", c.asked)
		}
		v.expect(1, c.asked, "")
	}
}

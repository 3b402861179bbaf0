package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// fewerFlushes is the greatest share at which anything is given up.
const fewerFlushes = shedding.All - 0.01

func TestANoticeDoesNotWaitForAFlush(t *testing.T) {
	for share, within := range map[shedding.Share]time.Duration{0: 200 * ms, fewerFlushes: 2400 * ms} {
		w := newWorld(t)
		w.addCameras(2)
		v := w.addViewer(viewerSession(2), netem.Shape{})
		v.watch(1, 2)
		w.run(3 * time.Second)
		w.stalled = w.now.Add(time.Minute)
		w.shard.Shed(w.now, share)
		for range within / (100 * ms) {
			w.run(100 * ms)
			w.shard.Explain(w.now)
		}
		for _, source := range []protocol.SourceID{1, 2} {
			if told := v.statuses(source); len(told) != 1 || told[0].Reason != protocol.Overloaded || told[0].Layer != nil {
				t.Errorf("with a share of %v, of source %d it was told %v", share, source, told)
			}
		}
	}
}

func TestALateRelayDoesNotBlameALineForASlowHandshake(t *testing.T) {
	for share, want := range map[shedding.Share]protocol.Reason{shedding.All: protocol.LastMileCongested, fewerFlushes: protocol.Overloaded} {
		w := newWorld(t)
		w.addCameras(1)
		w.run(2 * time.Second)
		w.shard.Shed(w.now, share)
		var told protocol.Reason
		session := viewerSession(1)
		session.Notify = func(n *Notice) {
			if n.Type == protocol.Status {
				told = n.Reason
			}
		}
		w.shard.Attach(w.now, session).SetView(w.now, viewOf(1, 1))
		if w.run(2500 * ms); told != want {
			t.Errorf("with a share of %v it was told %q", share, told)
		}
	}
}

func TestALimitedLastMileGetsOnlyBaseLayersFromARelayThatIsShort(t *testing.T) {
	w := newWorld(t)
	w.addCameras(4)
	w.run(1500 * ms)
	thin := w.addViewer(viewerSession(4), netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms})
	wide := w.addViewer(viewerSession(4), netem.Shape{})
	thin.watch(1, 2, 3, 4)
	wide.watch(1, 2, 3, 4)
	w.run(5 * time.Second)
	w.shard.Shed(w.now, fewerFlushes)
	w.run(3 * time.Second)
	thin.expect(1, protocol.Low, protocol.Overloaded)
	wide.expect(1, protocol.High, "")
	w.shard.Shed(w.now, shedding.All)
	w.run(6 * time.Second)
	thin.expect(1, protocol.Medium, protocol.LastMileCongested)
}

func TestNoTileStopsWhileAnotherViewerGetsAHigherLayer(t *testing.T) {
	const onlyStages = 0.4
	w := newWorld(t)
	speaker := w.addCamera(1, 1)
	w.addCamera(2, 1)
	w.addCamera(3, 1)
	w.run(1500 * ms)
	high, low := w.addViewer(viewerSession(1), netem.Shape{}), w.addViewer(viewerSession(2), netem.Shape{})
	high.watch(1)
	low.client.SetView(w.now, protocol.View{Version: 1, Tiles: []protocol.Tile{{Source: 2, Layer: protocol.Low}, {Source: 3, Layer: protocol.Low}}})
	w.run(4 * time.Second)
	speaker.deaf = true // so no lower layer replaces the high one
	start := w.now
	w.shard.Shed(w.now, onlyStages)
	w.run(3 * time.Second)
	last := func(v *viewer, id protocol.SourceID, layer protocol.Layer) (after time.Duration) {
		for _, o := range v.offers {
			if o.source == id && o.layer == layer {
				after = o.at.Sub(start)
			}
		}
		return after
	}
	if higher, tile := last(high, 1, protocol.High), last(low, 3, protocol.Low); higher < 500*ms || tile < higher || tile > higher+time.Second {
		t.Errorf("the high layer went on for %v, and the tile for %v", higher, tile)
	}
}

func TestADisplacedViewersTileIsNotWithheldBesideAHigherLayer(t *testing.T) {
	const onlyStages = 0.4
	w := newWorld(t)
	speaker := w.addCamera(1, 1)
	w.addCamera(2, 1)
	w.addCamera(3, 1)
	w.run(1500 * ms)
	w.addViewer(viewerSession(1), netem.Shape{}).watch(1)
	w.run(4 * time.Second)
	speaker.deaf = true
	w.shard.Shed(w.now, onlyStages)
	session, start := viewerSession(2), w.now
	session.Resumed = true
	moved := w.addViewer(session, netem.Shape{})
	moved.watch(2, 3)
	w.run(3 * time.Second)
	if len(moved.frames(3, start)) == 0 {
		t.Error("its tile never played")
	}
	later := w.now
	if w.run(time.Second); len(moved.frames(3, later)) > 0 {
		t.Error("its tile was not given up afterwards")
	}
}

package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// joinLate adds a viewer a second after its cameras' keyframes, so that it must be sent replays.
func joinLate(t *testing.T, shape netem.Shape) *viewer {
	w := newWorld(t)
	w.addTemporalCameras(3)
	w.run(time.Second)
	v := w.addViewer(viewerSession(3), shape)
	v.watch(1, 2, 3)
	return v
}

func TestANewcomerOnAThinLineSoonHasEveryPicture(t *testing.T) {
	v := joinLate(t, netem.Shape{Capacity: 1500 * units.Kbps, Queue: 250 * ms, Delay: 35 * ms})
	v.run(400 * ms)
	for id := protocol.SourceID(1); id <= 3; id++ {
		if len(v.frames(id, 0)) == 0 {
			t.Errorf("source %d has not played, and %d packets have overflowed", id, v.overflowed)
		}
	}
}

func TestANewcomerOnAWideLineHasItsLayerAfterOneReport(t *testing.T) {
	v := joinLate(t, netem.Shape{})
	v.run(100 * ms)
	if !slices.ContainsFunc(v.frames(1, 0), func(p played) bool { return p.layer == protocol.High }) {
		t.Error("the stage has not played at the high layer")
	}
}

func TestAReplayLeavesOutTheHigherTemporalLayers(t *testing.T) {
	v := joinLate(t, netem.Shape{})
	joined := v.now
	v.run(200 * ms)
	if replayed := len(slices.DeleteFunc(v.frames(2, 0), func(p played) bool { return p.captured > joined })); replayed == 0 || replayed > 10 {
		t.Errorf("%d of the tile's 15 cached frames were sent", replayed)
	}
	v.expectRate(2, protocol.Low, 15, false)
}

func TestANewcomersTilesKeepUpWithTheirKeyframesOnAPackedRelay(t *testing.T) {
	w := newWorld(t)
	w.addCameras(7)
	w.shard.SetBusy(true)
	v := w.addViewer(viewerSession(7), netem.Shape{})
	v.watch(1, 2, 3, 4, 5, 6, 7)
	w.run(700 * ms)
	for _, c := range w.cameras[1:4] {
		c.layers[protocol.Low].key = true
	}
	w.run(600 * ms)
	for id := protocol.SourceID(2); id <= 7; id++ {
		frames := v.frames(id, 0)
		if last := frames[len(frames)-1]; last.at.Sub(last.captured) > 100*ms {
			t.Errorf("source %d is %v behind", id, last.at.Sub(last.captured))
		}
	}
}

func TestKeyframesOfAllTilesAtOnceFreezeNoneLateInATrial(t *testing.T) {
	w := newWorld(t)
	w.addCameras(9)
	v := w.addViewer(viewerSession(9), netem.Shape{})
	v.watch(1, 2, 3, 4, 5, 6, 7, 8, 9)
	for w.run(700 * ms); *inner[int](v.client, "subscriber.access.guard.left") > trialBytes/3; {
		w.run(ms)
	}
	start := w.now
	for _, c := range w.cameras {
		c.layers[protocol.Low].key = true
	}
	w.run(500 * ms)
	for id := protocol.SourceID(2); id <= 9; id++ {
		if gap := v.longestGap(id, start.Add(-70*ms)); gap > freeze {
			t.Errorf("source %d stood still for %v", id, gap)
		}
	}
}

package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var phoneLine = netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms}

// addPhone returns a viewer of four cameras, once its line has shown its limit.
func (w *world) addPhone() *viewer {
	w.addCameras(4)
	w.run(1500 * ms)
	v := w.addViewer(viewerSession(4), phoneLine)
	v.watch(1, 2, 3, 4)
	w.run(6 * time.Second)
	v.expect(1, protocol.Medium, protocol.LastMileCongested)
	return v
}

// delays returns those of a source's frames of a span, in order.
func (v *viewer) delays(w *world, id protocol.SourceID, span time.Duration) (delays []time.Duration) {
	start := w.now
	w.run(span)
	for _, p := range v.frames(id, start) {
		delays = append(delays, p.at.Sub(p.captured))
	}
	slices.Sort(delays)
	return delays
}

func TestAThinLinesFramesDoNotWaitOnARelayThatIsALittleShort(t *testing.T) {
	w := newWorld(t)
	v := w.addPhone()
	share := shedding.All
	for share.Step() != shedding.Delay {
		share -= shedding.All / 100
	}
	w.shard.Shed(w.now, share)
	w.run(5 * time.Second)
	if delays := v.delays(w, 2, 2*time.Second); delays[len(delays)*3/4] > phoneLine.Delay+30*ms {
		t.Errorf("a tile's frames took %v", delays)
	}
}

func TestAThinLineIsServedInTheFirstBatchOfALateShard(t *testing.T) {
	w := newWorld(t)
	for range 100 {
		w.addViewer(viewerSession(1), netem.Shape{}).watch(2)
	}
	v := w.addPhone()
	w.shard.SetBusy(true)
	for range 5 {
		w.stalled = w.now.Add(80 * ms)
		w.run(80 * ms)
		w.shard.Poll(w.now)
		if *inner[mono.Time](v.client, "subscriber.access.pacer.bucket.spentAt") != w.now {
			t.Fatal("it was left for a later batch")
		}
		w.run(430 * ms)
	}
}

func TestATileOnAThinLineStandsNoLongerBeforeAKeyframe(t *testing.T) {
	w := newWorld(t)
	v := w.addPhone()
	if delays := v.delays(w, 2, 2*time.Second); delays[len(delays)/2] > phoneLine.Delay+20*ms {
		t.Errorf("with no keyframes, a tile's frames took %v", delays)
	}
	keyframes := func() {
		for range 5 {
			w.cameras[1].layers[protocol.Low].key = true
			w.run(time.Second)
		}
	}
	keyframes()
	start := w.now
	keyframes()
	if gap := v.longestGap(2, start); gap > 100*ms {
		t.Errorf("with one each second, it stood for %v", gap)
	}
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// runTicking runs the shard as a busy loop does: once in each tick, and by SendBy.
func (w *world) runTicking(d, tick time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		w.stalled = max(w.now, min(w.now.Ceil(tick), w.shard.SendBy()))
		w.run(w.stalled.Ceil(ms).Sub(w.now) + ms)
	}
}

func TestATickDoesNotStarveAPolicedLastMile(t *testing.T) {
	const cameras = 17
	for _, tick := range []time.Duration{12 * ms, 24 * ms, 60 * ms} {
		w := newWorld(t)
		w.addCameras(cameras)
		w.run(1500 * ms)
		v := w.addViewer(viewerSession(cameras), netem.Shape{Capacity: 4 * units.Mbps, Policer: 40_000, Delay: 10 * ms})
		var sources []protocol.SourceID
		for source := range protocol.SourceID(cameras) {
			sources = append(sources, source+1)
		}
		v.watch(sources[0], sources[1:]...)
		w.runTicking(5*time.Second, tick)
		start := w.now
		w.runTicking(10*time.Second, tick)
		for _, source := range sources {
			if frames := len(v.frames(source, start)); frames < 100 {
				t.Errorf("with a tick of %v it got %d frames of source %d in 10 s", tick, frames, source)
			}
		}
	}
}

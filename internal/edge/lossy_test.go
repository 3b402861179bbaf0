package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestAmongManyClientsOnlyALossyLinesFramesDoNotWait(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.shard.SetBusy(true)
	clean, lossy := w.addViewer(viewerSession(2), netem.Shape{}), w.addViewer(viewerSession(2), netem.Shape{Loss: 0.02})
	clean.watch(1, 2)
	lossy.watch(1, 2)
	w.run(5 * time.Second)
	start := w.now
	w.run(2 * time.Second)
	waited := func(v *viewer) (count int) {
		for _, p := range append(v.frames(1, start), v.frames(2, start)...) {
			if p.at.Sub(p.captured) > 10*ms {
				count++
			}
		}
		return count
	}
	if waited(clean) < 30 || waited(lossy) > 5 {
		t.Errorf("of 90 frames, %d waited on the clean line and %d on the lossy one", waited(clean), waited(lossy))
	}
}

func TestOnAThinLineARunOfLossesShowsBeforeTheNextFrame(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	shape := netem.Shape{Capacity: 400 * units.Kbps, Queue: 200 * ms, Loss: 0.02}
	v := w.addViewer(viewerSession(1), shape)
	v.watch(1)
	w.run(10 * time.Second)
	v.expect(1, protocol.Low, protocol.LastMileCongested)
	followedAt, sentAt := inner[mono.Time](v.client, "subscriber.showing.0.followedAt"), inner[mono.Time](v.client, "subscriber.showing.0.sentAt")
	for range 5 {
		// The frame and the padding right behind it are lost.
		for w.run(300 * ms); w.cameras[0].layers[protocol.Low].nextAt.Sub(w.now) > 2*ms; {
			w.run(ms)
		}
		v.path.SetShape(netem.Shape{Loss: 1})
		for before := *followedAt; *followedAt == before || *followedAt < *sentAt; {
			w.run(ms)
		}
		lostAt := w.now
		v.path.SetShape(netem.Shape{Capacity: shape.Capacity, Queue: shape.Queue})
		if w.run(2 * lossRun); v.slots[0].highest != *inner[uint16](v.client, "subscriber.showing.0.seq")-1 {
			t.Fatalf("%v after the loss, nothing has shown it", w.now.Sub(lostAt))
		}
	}
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestInACrowdOnlyALossyLinesFramesDoNotWait(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.shard.SetPacked(true)
	clean, lossy := w.addViewer(viewerSession(2), netem.Shape{}), w.addViewer(viewerSession(2), netem.Shape{Loss: 0.02})
	clean.watch(1, 2)
	lossy.watch(1, 2)
	w.run(5 * time.Second)
	start := w.now
	w.run(2 * time.Second)
	waited := func(v *viewer) (count int) {
		for _, p := range v.frames(2, start) {
			if p.at.Sub(p.captured) > 10*ms {
				count++
			}
		}
		return count
	}
	if waited(clean) < 15 || waited(lossy) > 5 {
		t.Errorf("of a tile's 30 frames, %d waited on the clean line and %d on the lossy one", waited(clean), waited(lossy))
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
	s := v.client.showing[0]
	for range 5 {
		// The frame and the padding right behind it are lost.
		for w.run(300 * ms); w.cameras[0].layers[protocol.Low].nextAt.Sub(w.now) > 2*ms; {
			w.run(ms)
		}
		v.path.SetShape(netem.Shape{Loss: 1})
		for before := s.followedAt; s.followedAt == before || s.followedAt < s.sentAt; {
			w.run(ms)
		}
		lostAt := w.now
		v.path.SetShape(netem.Shape{Capacity: shape.Capacity, Queue: shape.Queue})
		if w.run(2 * lossRun); v.slots[0].highest != s.seq-1 {
			t.Fatalf("%v after the loss, nothing has shown it", w.now.Sub(lostAt))
		}
	}
}

func TestOnlyAFrameThatIsTooLateAnywayIsPassedByShorterOnes(t *testing.T) {
	const now = mono.Time(time.Hour)
	c := new(Client)
	c.mile.pace = 800 * units.Kbps
	waiting := func(since time.Duration, bytes int) mono.Time {
		s := slot{client: c, finishedAt: now.Add(-since), frame: &media.Frame{Packets: make([]*media.Packet, 1), Bytes: bytes}}
		return s.turn(now)
	}
	if short := waiting(70*ms, 1000); waiting(80*ms, 10_000) > short || waiting(80*ms, 20_000) < short {
		t.Error("a keyframe that can still come in time must go first, and one that cannot must not")
	}
}

package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestManyClientsAreFlushedTogetherAsEverySecondFrameComes(t *testing.T) {
	w := newWorld(t)
	w.addCameras(3)
	w.shard.SetBusy(true)
	for range 3 {
		w.addViewer(viewerSession(3), netem.Shape{}).watch(1, 2, 3)
		w.run(1100 * ms)
	}
	start := w.now
	w.run(2 * time.Second)
	flushes := map[mono.Time]bool{}
	for _, v := range w.viewers {
		for _, p := range v.frames(1, start) {
			if flushes[p.at] = true; p.at.Sub(p.captured) > frameHold {
				t.Fatalf("a frame of the stage waited %v", p.at.Sub(p.captured))
			}
		}
	}
	if len(flushes) < 29 || len(flushes) > 31 {
		t.Errorf("60 frames left at %d instants", len(flushes))
	}
}

func newPackedWorld(t *testing.T) (*world, *viewer) {
	w := newWorld(t)
	w.addCameras(3)
	w.shard.SetBusy(true)
	v := w.addViewer(viewerSession(3), netem.Shape{})
	v.watch(1, 2, 3)
	w.run(6 * time.Second)
	return w, v
}

func TestALateShardSendsOneFrameOfEachPictureAndThenTheRest(t *testing.T) {
	w, v := newPackedWorld(t)
	w.stalled = w.now.Add(180 * ms)
	w.run(time.Second)
	for id := range protocol.SourceID(3) {
		frames := v.frames(id+1, w.stalled)
		if first, second := frames[0].at.Sub(w.stalled), frames[1].at.Sub(w.stalled); first > ms || second == first {
			t.Errorf("source %d had frames %v and %v after the stall", id+1, first, second)
		}
		for _, p := range frames {
			if p.captured < w.stalled && p.at.Sub(w.stalled) > frameHold+ms {
				t.Errorf("source %d still had a backlog %v after the stall", id+1, p.at.Sub(w.stalled))
			}
		}
	}
}

func TestUnderAQuotaALateShardSendsAllAtOnce(t *testing.T) {
	w, v := newPackedWorld(t)
	w.shard.SetQuota(true)
	w.stalled = w.now.Add(180 * ms)
	w.run(time.Second)
	if frames := v.frames(1, w.stalled); frames[1].at != frames[0].at {
		t.Errorf("the second frame left %v after the first", frames[1].at.Sub(frames[0].at))
	}
}

func TestAShardThatIsAlwaysLateFallsNoFurtherBehind(t *testing.T) {
	w, v := newPackedWorld(t)
	start := w.now
	for range 40 {
		w.stalled = w.now.Add(149 * ms)
		w.run(150 * ms)
	}
	frames := v.frames(1, start)
	for _, p := range frames {
		if p.at.Sub(p.captured) > 500*ms {
			t.Fatalf("a frame of the stage waited %v", p.at.Sub(p.captured))
		}
	}
	if len(frames) < 165 {
		t.Errorf("%d of 180 frames were sent", len(frames))
	}
}

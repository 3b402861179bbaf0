package edge

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// newBurst has just told a viewer that tracks the floor, and others that do not, that it has gone from 1 to 2.
func newBurst(t *testing.T, busy, quota bool, elsewhere int) (*world, *viewer) {
	w := newWorld(t)
	w.addCameras(3)
	w.shard.SetBusy(busy)
	w.shard.SetQuota(quota)
	v := w.addViewer(viewerSession(3), netem.Shape{})
	w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1})
	v.watch(1, 3)
	for range elsewhere {
		w.addViewer(viewerSession(1), netem.Shape{}).watch(3)
	}
	w.run(6 * time.Second)
	for last := len(v.played); len(v.played) == last; {
		w.run(ms)
	}
	w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 2})
	return w, v
}

func TestInABurstARoutineFlushGivesWayButFreezesNothing(t *testing.T) {
	w, v := newBurst(t, true, false, 1)
	start, pressed := w.now, w.shard.Pressed(w.now)
	w.run(time.Second) // its notice is lost
	if first := v.frames(1, start)[0].at.Sub(start); !pressed || w.shard.Pressed(w.now) || first < 95*ms {
		t.Errorf("the shard was pressed: %t, and still is: %t. The next flush came after %v", pressed, w.shard.Pressed(w.now), first)
	}
	for _, id := range []protocol.SourceID{1, 3} {
		if gap := v.longestGap(id, start.Add(-time.Second)); gap > 140*ms {
			t.Errorf("source %d stood for %v", id, gap)
		}
	}
	if gap := w.viewers[1].longestGap(3, start.Add(-time.Second)); gap > 80*ms {
		t.Errorf("the stage of a viewer who does not track the floor stood for %v", gap)
	}
}

func TestInABurstOneFlushDoesForTheViewAndItsKeyframe(t *testing.T) {
	w, v := newBurst(t, true, false, 0)
	start, high := w.now, &w.cameras[1].layers[protocol.High]
	high.off = true
	v.watch(2, 3)
	w.run(50 * ms)
	if early := v.frames(3, start); len(early) > 0 || !w.shard.Pressed(w.now) {
		t.Fatalf("before the keyframe, %d frames of a tile left, and the shard is pressed: %t", len(early), w.shard.Pressed(w.now))
	}
	high.off = false
	w.run(40 * ms)
	stage, tile := v.frames(2, start), v.frames(3, start)
	if len(stage) == 0 || len(tile) == 0 || stage[0].at.Sub(stage[0].captured) > ms || tile[0].at != stage[0].at || w.shard.Pressed(w.now) {
		t.Errorf("the stage has had %v, the tile %v, and the shard is pressed: %t", stage, tile, w.shard.Pressed(w.now))
	}
}

func TestNothingGivesWayWithRoomOrUnderAQuota(t *testing.T) {
	for _, quota := range []bool{false, true} {
		w, v := newBurst(t, quota, quota, 0)
		start := w.now
		w.run(time.Second)
		if first := v.frames(1, start)[0].at.Sub(start); w.shard.BurstAt() != 0 || first > 80*ms {
			t.Errorf("under a quota %t, a burst began at %v, and the next flush came after %v", quota, w.shard.BurstAt(), first)
		}
	}
}

func TestAFloorThatFlapsMakesOneBurstASecond(t *testing.T) {
	w, _ := newBurst(t, true, false, 0)
	start := w.now
	for speaker := range protocol.SourceID(4) {
		w.run(200 * ms)
		w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: 1 + speaker%2})
	}
	if at := w.shard.BurstAt(); at != start {
		t.Errorf("another began after %v", at.Sub(start))
	}
}

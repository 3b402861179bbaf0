package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/lab/netem"
)

func TestTheCascadeHearsOnlyOfChangesToTheCombinedDemand(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.addViewer(viewerSession(2), netem.Shape{}).watch(1, 2)
	w.run(2 * time.Second)
	wants, request := 0, w.shard.request
	w.shard.request = func(r feed.Request) {
		if _, ok := r.(feed.Want); ok {
			wants++
		}
		request(r)
	}
	for range 20 {
		w.addViewer(viewerSession(2), netem.Shape{}).watch(0, 2)
		w.run(10 * ms)
	}
	if wants > 0 {
		t.Errorf("%d changes of demand for a tile that was wanted already", wants)
	}
	w.viewers[1].watch(2)
	if w.run(10 * ms); wants != 1 {
		t.Errorf("%d changes of demand for one new layer", wants)
	}
}

func TestASlotsClockRunsOnThroughAPauseThatWrapsIt(t *testing.T) {
	w := newWorld(t)
	r, packet := newRewriter(SlotTrack{}, w.random), &media.Packet{Payload: []byte{0x10, 0}}
	for _, pause := range []time.Duration{0, time.Second, 7 * time.Hour, 14 * time.Hour, 30 * 24 * time.Hour} {
		w.now = w.now.Add(pause)
		before, ticks := r.timestamp, uint32(pause/time.Millisecond*(videoClockRate/1000))
		if r.nextFrame(w.now, packet, true); r.seq >= 1<<15 || pause > 0 && r.timestamp-before != ticks {
			t.Errorf("after %v the timestamp moved by %d, not %d", pause, r.timestamp-before, ticks)
		}
	}
}

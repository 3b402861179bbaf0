package edge

import (
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
)

func TestTheCascadeHearsOnlyOfChangesToTheCombinedDemand(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	w.addViewer(viewerSession(2), netem.Shape{}).watch(1, 2)
	w.run(2 * time.Second)
	wants, request := 0, w.request
	w.request = func(r feed.Request) {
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

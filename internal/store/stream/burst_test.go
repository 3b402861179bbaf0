package stream

import (
	"testing"
	"time"
)

// burst has one of two regions write a megabyte at once. It returns the first replica of each.
func burst() (w *world, near, far *host) {
	w = newWorld(ocean, 5, 5)
	for _, h := range w.hosts {
		h.node.config.Bulky = true
	}
	w.run(3 * time.Second)
	for _, h := range w.hosts[:5] {
		h.write("visits", 2000)
	}
	w.run(4 * time.Second)
	return w, w.byID[w.hosts[0].node.place.first], w.byID[w.hosts[5].node.place.first]
}

func TestABurstOutlastsTheDisksOfItsRegion(t *testing.T) {
	if _, near, far := burst(); far.node.Size() < near.node.Size() || near.node.Size() < 1e6 {
		t.Errorf("only %d of %d has crossed", far.node.Size(), near.node.Size())
	}
}

func TestARegionThatHasLostItsDisksGetsABurstAtOnce(t *testing.T) {
	w, near, far := burst()
	for _, h := range w.hosts[5:] {
		h.disk = nil
		h.start()
		h.node.config.Bulky = true
	}
	w.relink(never)
	if took := w.await(func() bool { return far.node.Size() == near.node.Size() }); took > 2*time.Second {
		t.Errorf("it waited %v", took)
	}
}

package stream

import (
	"testing"
	"time"
)

// chain has the first of three regions in a row write a megabyte at once. It returns the first replica of each.
func chain() (w *world, near, next, far *host) {
	w = newWorld(ocean, 5, 3, 3)
	w.relink(func(a, b *host) bool { return a.Region == 0 && b.Region == 2 })
	for _, h := range w.hosts {
		h.node.config.Trickles = func(string) bool { return true }
	}
	w.run(3 * time.Second)
	for _, h := range w.hosts[:5] {
		h.write("visits", 2000)
	}
	w.run(4 * time.Second)
	first := func(i int) *host { return w.byID[w.hosts[i].node.place.first] }
	return w, first(0), first(5), first(8)
}

func TestABurstReachesTheNextRegionAtOnceAndTricklesOn(t *testing.T) {
	w, near, next, far := chain()
	if crossed := w.trunks[[2]int{1, 2}].replyBytes; crossed > 110_000 || next.node.Size() < near.node.Size() || near.node.Size() < 1e6 {
		t.Errorf("in 4 s, %d of %d bytes have reached the next region, and %d the one beyond", next.node.Size(), near.node.Size(), crossed)
	}
	if took := w.await(func() bool { return far.node.Size() == near.node.Size() }); took > 45*time.Second {
		t.Errorf("the rest took %v", took)
	}
}

func TestWhoeverWaitsForATrickleGetsItAtOnce(t *testing.T) {
	for name, wait := range map[string]func(w *world, next, far *host){
		"a reader":                func(w *world, _, far *host) { far.node.Hurry(w.now.Add(time.Minute)) },
		"a relay that is leaving": func(_ *world, next, far *host) { next.send(far.ID, []byte{kindAskSynced}) },
		"a replica that has restarted": func(w *world, _, far *host) {
			trickles := far.node.config.Trickles
			far.start()
			far.node.config.Trickles = trickles
			w.relink(w.apart)
		},
	} {
		w, near, next, far := chain()
		wait(w, next, far)
		if took := w.await(func() bool { return far.node.Size() == near.node.Size() }); took > 3*time.Second {
			t.Errorf("%s waited %v", name, took)
		}
	}
}

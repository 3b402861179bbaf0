package stream

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// backlog has one of two regions write a megabyte at once. It returns the first replica of each.
func backlog() (w *world, near, far *host) {
	w = newWorld(ocean, 5, 5)
	for _, h := range w.hosts {
		h.node.config.Trickle = true
	}
	w.run(3 * time.Second)
	for _, h := range w.hosts[:5] {
		h.write("visits", 2000)
	}
	w.run(2 * time.Second)
	return w, w.byID[w.hosts[0].node.place.first], w.byID[w.hosts[5].node.place.first]
}

func TestABurstTricklesOverATrunk(t *testing.T) {
	w, near, far := backlog()
	if crossed := w.trunks[[2]int{0, 1}].bytes; crossed > 60_000 || near.node.Size() < 1e6 {
		t.Errorf("in 2 s, %d bytes have crossed the trunk, and %d their own region", crossed, near.node.Size())
	}
	if took := w.await(func() bool { return far.node.Size() == near.node.Size() }); took > 40*time.Second {
		t.Errorf("the rest took %v", took)
	}
}

func TestWhoeverWaitsForABacklogGetsItAtOnce(t *testing.T) {
	for name, wait := range map[string]func(w *world, near, far *host){
		"a reader":                 func(w *world, _, far *host) { far.node.Hurry(w.now.Add(time.Minute)) },
		"a region that is leaving": func(_ *world, near, far *host) { near.send(far.ID, []byte{kindAskSynced}) },
		"a region that has lost its disks": func(w *world, _, _ *host) {
			for _, h := range w.hosts[5:] {
				h.disk = nil
				h.start()
				h.node.config.Trickle = true
			}
			w.relink(never)
		},
	} {
		w, near, far := backlog()
		wait(w, near, far)
		if took := w.await(func() bool { return far.node.Size() == near.node.Size() }); took > 2*time.Second {
			t.Errorf("%s waited %v", name, took)
		}
	}
}

func TestABurstOutlastsTheDisksOfItsRegion(t *testing.T) {
	known.Bug(t, "bug-what-a-report-miscounts", "has crossed", func(t *testing.T) {
		w, near, far := backlog()
		if w.run(5 * time.Second); far.node.Size() < near.node.Size() {
			t.Errorf("only %d of %d has crossed", far.node.Size(), near.node.Size())
		}
	})
}

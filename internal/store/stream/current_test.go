package stream

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/netem"
)

func (w *world) setStage(stage cluster.Stage, hosts []*host) {
	for _, h := range hosts {
		h.Stage, w.layout.Regions[0].Relays[h.ID-1].Stage = stage, stage
	}
	w.relink(never)
}

func TestNobodyIsCurrentOnTheWordOfReplicasThatAreCatchingUp(t *testing.T) {
	leave := func(w *world) { w.setStage(cluster.Leaving, w.hosts[:replicas]) }
	for name, c := range map[string]struct{ before, change func(*world) }{
		"all replicas leave": {func(*world) {}, leave},
		"all replicas crash": {func(*world) {}, func(w *world) {
			for _, h := range w.hosts[:replicas] {
				h.node = nil
			}
			w.relink(never)
		}},
		"former replicas return": {leave, func(w *world) { w.setStage(cluster.Active, w.hosts[:replicas]) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(netem.Shape{Delay: 20 * time.Millisecond}, 7, 3)
			w.run(2 * time.Second)
			c.before(w)
			writer := w.hosts[7]
			want := map[ID][]string{writer.stream("t"): writer.write("t", 1000)}
			w.run(5 * time.Second)
			c.change(w)
			took := w.await(func() bool {
				all := true
				for _, h := range w.hosts {
					if h.node == nil {
						continue
					}
					h.node.Follow("t", true)
					h.advance()
					current := h.node.Current("t")
					if (current || h.node.Keeps()) && !h.has("t", want) {
						t.Fatalf("relay %d answers with %d records of 1000", h.ID, len(h.read("t")[writer.stream("t")]))
					}
					all = all && current
				}
				return all
			})
			if took > 2*time.Second {
				t.Errorf("all were current after %v", took)
			}
		})
	}
}

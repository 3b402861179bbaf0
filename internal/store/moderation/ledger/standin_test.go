package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// killReplicas stops the first replicas of the all-hands in the first region, and returns the dead and the living.
func (w *world) killReplicas(count int) (dead, alive []*relay) {
	cell := w.relays[0].node.replicas[partitionOf("all-hands")]
	for _, r := range w.relays {
		if slices.Contains(cell.Members()[:count], r.ID) {
			r.node, dead = nil, append(dead, r)
		} else {
			alive = append(alive, r)
		}
	}
	return dead, alive
}

func (w *world) knowsOf(r *relay, question Question) func() bool {
	return func() bool { return r.node.Knows(w.now, question.Meeting) && r.node.Lookup(question).Yes }
}

func TestARulingIsSavedWithMostOfItsReplicasDead(t *testing.T) {
	for _, c := range []struct{ regions, size, dead int }{{1, 4, 2}, {1, 5, 3}, {1, 12, 3}, {1, 12, 5}, {2, 3, 2}, {3, 6, 5}} {
		for _, powerCut := range []bool{false, true} {
			t.Run(fmt.Sprint(c, powerCut), func(t *testing.T) {
				w := newWorld(t, 1, c.regions, c.size)
				w.wait(10 * time.Second)
				dead, alive := w.killReplicas(c.dead)
				if err := w.rule(alive[0], removal("eve"), true); err != nil {
					t.Fatal(err)
				}
				alive[0].node, alive[0].disk = nil, nil
				w.wait(2 * linger)
				for _, r := range alive[1:] {
					r.node.rewrite()
				}
				w.wait(time.Second)
				for _, r := range w.relays {
					if powerCut || r.node == nil {
						w.start(r)
					}
				}
				for _, r := range dead {
					w.within(3*time.Second, "reaching a replica that is back", w.knowsOf(r, removal("eve")))
				}
				w.within(5*time.Second, "the end of standing in", func() bool {
					return !slices.ContainsFunc(alive, func(r *relay) bool { return len(r.node.lodged) > 0 })
				})
			})
		}
	}
}

func TestOneDiskAcknowledgesNoRuling(t *testing.T) {
	w := newWorld(t, 1, 1, 7)
	w.wait(10 * time.Second)
	_, alive := w.killReplicas(5)
	alive[1].full = true
	if err := w.rule(alive[0], removal("eve"), true); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("it gives %v", err)
	}
}

func TestZonesThatAreAddedToARunningClusterSpreadItsRulings(t *testing.T) {
	w := newWorld(t, 1, 1, 15)
	w.wait(10 * time.Second)
	var questions []Question
	for i := range 40 {
		questions = append(questions, Question{fmt.Sprint("meeting-", i), "eve", Removed})
		w.mustWrite(w.relays[i%15], Write{Question: questions[i], Yes: true})
	}
	w.layout = &cluster.Layout{Regions: []cluster.Region{{Relays: slices.Clone(w.layout.Regions[0].Relays)}}}
	for i := range w.relays {
		w.layout.Regions[0].Relays[i].Zone = fmt.Sprint(i / 5)
	}
	for _, r := range w.relays {
		r.node.Reload(w.layout)
		w.wait(300 * time.Millisecond)
	}
	w.wait(5 * time.Second)
	for _, r := range w.relays[:5] {
		r.node = nil
	}
	w.wait(2 * linger)
	for _, question := range questions {
		w.within(time.Second, "fetching "+question.Meeting, w.knowsOf(w.relays[14], question))
	}
}

package ledger

import (
	"slices"
	"testing"
	"time"
)

// A minority has saved a mute, and its issuer, which would have pushed it on, has lost it with its disk.
func TestARulingOnOneReplicaReachesItsFellowsAsACutHeals(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 1, 9)
		w.loss = 0
		w.wait(10 * time.Second)
		cell := w.relays[0].node.replicas[partitionOf(mute.Meeting)].Members()
		only := w.relays[cell[0]-1]
		only.cut = true
		only.node.learn(Ruling{Question: mute, Yes: true, At: only.node.Date(w.now)})
		w.wait(5 * time.Second)
		only.cut = false
		w.within(gossipInterval, "spreading", func() bool {
			return !slices.ContainsFunc(w.relays, func(r *relay) bool { return slices.Contains(cell, r.ID) && !r.node.Lookup(mute).Yes })
		})
	}
}

package moderation

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// Lost datagrams leave some voters still recovering when the first leader is elected.
func TestMostVotersDecideInAPartitionOnceTheyHaveCaughtUpWithAFirstStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		w := newWorld(t, seed, 3, 3)
		w.loss = 0.1
		for _, r := range w.relays {
			r.start()
		}
		lags := func(id cluster.RelayID) bool {
			status := w.relays[id-1].store.Deciding()
			return !status.Votes || status.Forgot
		}
		w.runUntil(time.Minute, func() bool {
			return w.leader() != nil && w.leader().store.Deciding().Decides && !slices.ContainsFunc(w.voters, lags)
		})
		w.loss = 0
		for _, r := range w.relays[3:] {
			r.side = 1
		}
		w.notice()
		w.run(5 * time.Second)
		if o := w.relays[0].ask(on(protocol.Mute, "ada")); o.Err != nil {
			t.Errorf("seed %d: %v", seed, o.Err)
		}
	}
}

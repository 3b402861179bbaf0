package consensus

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

// firstElection founds a log among voters whose round trips differ, and returns how long it has no leader.
func firstElection(seed uint64, voters int, farthest time.Duration) time.Duration {
	w := newWorld(seed, voters, voters, 0)
	reach := make([]time.Duration, voters+1)
	for i := range reach {
		reach[i] = w.within(farthest / 2)
	}
	w.delay = func(from, to *relay, _ []byte) time.Duration { return reach[from.id] + reach[to.id] }
	w.pick().do(func(n *Node) { n.Found(w.now, ids(w.relays), nil) })
	began := w.now
	for !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.node.Term() != 0 && r.node.Snapshot().Generation == 2 }) {
		w.run(10 * time.Millisecond)
	}
	return w.now.Sub(began)
}

// A campaign that has failed is repeated after half an electionTimeout at the soonest.
func TestNoFirstElectionWaitsForASecondCampaign(t *testing.T) {
	for _, voters := range []int{2, 3, 5} {
		for _, farthest := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
			for seed := range 10 * *seeds {
				if took := firstElection(seed, voters, farthest); took > electionTimeout/2+10*farthest {
					t.Errorf("%d voters within %v, seed %d: it takes %v", voters, farthest, seed, took)
				}
			}
		}
	}
}

func TestWhatWaitsForASaveUnderWayNeedsNoOther(t *testing.T) {
	n, _ := New(Config{Save: func([]byte) {}}, nil)
	n.disk.dirty = true
	n.save(0)
	var sent []string
	n.whenSaved(0, func(mono.Time) { sent = append(sent, "saved") })
	n.disk.dirty = true
	n.whenSaved(0, func(mono.Time) { sent = append(sent, "unsaved") })
	if n.Saved(0, nil); !slices.Equal(sent, []string{"saved"}) {
		t.Errorf("it has sent %q", sent)
	}
}

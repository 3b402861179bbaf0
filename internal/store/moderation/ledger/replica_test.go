package ledger

import (
	"slices"
	"testing"
	"time"
)

// One replica misses a removal, and is the only relay that the acknowledgement names. docs/moderation.md lets that relay
// lag. But a relay that had confirmed the removal, and was never cut off, then goes by that replica's word if it comes first.
func TestARelayThatConfirmedARemovalDoesNotUnlearnItFromOneReplica(t *testing.T) {
	w, q := newWorld(t, 1, 1, 7), removal("ada")
	w.loss = 0
	w.within(20*time.Second, "handing over", w.handedOver)
	var replicas, others []*relay
	for _, r := range w.relays {
		if r.node.held.has(partitionOf(q.Meeting)) {
			replicas = append(replicas, r)
		} else {
			others = append(others, r)
		}
	}
	late, prompt, asked := replicas[0], replicas[1:], others[0].node
	late.cut = true
	if err := w.rule(prompt[0], q, true); err != nil || !slices.Equal(prompt[0].node.Unreached(q), []string{late.Name}) {
		t.Fatalf("%v, and unreached are %v", err, prompt[0].node.Unreached(q))
	}
	w.wait(90 * time.Second)
	w.until(gossipInterval, func() bool { return late.node.gossipAt.Sub(w.now) > gossipInterval*9/10 })

	// The cut heals. For 10 ms the other replicas' datagrams are lost, so the late one is the first to answer.
	late.cut = false
	for _, r := range prompt {
		r.cut = true
		w.after(10*time.Millisecond, func() { r.cut = false })
	}
	w.within(3*time.Second, "fetching the meeting", func() bool { return asked.Knows(w.now, q.Meeting) })
	if !asked.Lookup(q).Yes {
		t.Error("a relay that had confirmed the removal admits the person, with four replicas in reach that have it")
	}
}

func TestAnEmptyDiskIsNotRefilledFromOneReplicaThatMissedARuling(t *testing.T) {
	for _, copied := range []bool{false, true} {
		w, q := newWorld(t, 1, 1, 5), removal("ada")
		w.within(5*time.Second, "the first start", w.allCurrent)
		w.wait(time.Second)
		late, emptied, rest := w.relays[0], w.relays[1], w.relays[2:]
		backup := emptied.disk
		late.cut = true
		if err := w.rule(rest[0], q, true); err != nil {
			t.Fatal(err)
		}
		setCut(rest, true)
		if late.cut, emptied.disk, emptied.copied = false, nil, copied; copied {
			emptied.disk = backup
		}
		w.start(emptied)
		w.after(5*time.Second, func() { setCut(rest, false) })
		watchAdmissions(w, q, []*relay{emptied})
	}
}

func setCut(relays []*relay, cut bool) {
	for _, r := range relays {
		r.cut = cut
	}
}

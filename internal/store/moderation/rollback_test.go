package moderation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

// revise gives every relay that runs a new layout, and makes those that stay in it the voters.
func (w *world) revise(layout *cluster.Layout) {
	w.layout, w.voters = layout, nil
	for _, relay := range layout.Relays() {
		if relay.Stage != cluster.Leaving {
			w.voters = append(w.voters, relay.ID)
		}
	}
	for _, r := range w.relays {
		if r.store != nil {
			r.store.Reload(layout)
		}
	}
}

// The other two stand for relays of release 0e3df26c, which cannot take a voter out of the log.
func TestTheLastVoterOfARollbackCanLeave(t *testing.T) {
	t.Parallel()
	const tagKind, kindDate = 1, 5
	w := newWorld(t, 1, 3).begin()
	leaver := w.relays[2]
	leaver.must(mute)
	w.lose = func(*relay, *relay, []byte) bool { return true }
	layout := w.layout.Only(func(cluster.Relay) bool { return true })
	layout.Regions[0].Relays[2].Stage = cluster.Leaving
	w.revise(layout)
	handsOver := func() bool {
		leaver.store.HandedOver()
		w.run(time.Millisecond)
		return leaver.store.HandedOver()
	}
	if w.run(20 * time.Second); handsOver() {
		t.Fatal("it leaves a log that needs its vote")
	}
	leaver.store.HandleRulings(w.relays[0].ID, tagged.Writer{}.Uint(tagKind, kindDate))
	if !handsOver() {
		t.Error("it waits for a log that is idle")
	}
}

// Release 0e3df26c lets a relay leave that the log's file has as a voter. The others would wait for it at their next start.
func TestTheLogGoesOnWithoutAVoterThatLeftInARollback(t *testing.T) {
	t.Parallel()
	for size := 3; size <= 5; size++ {
		w := newWorld(t, 1, size).begin()
		seen := w.relays[0].must(mute)
		w.run(5 * time.Second)
		for _, r := range w.relays {
			r.crash()
		}
		stay := w.relays[:size/2+1]
		w.revise(w.layout.Only(func(relay cluster.Relay) bool { return slices.Contains(stay, w.relays[relay.ID-1]) }))
		for _, r := range stay {
			r.start()
		}
		w.run(15 * time.Second)
		stale := on(protocol.Unmute, "bo")
		stale.IfSeen = true
		if o := stay[0].ask(stale); !errors.Is(o.Err, ErrChanged) || o.Version != seen {
			t.Errorf("of %d, a stale request gets %+v", size, o)
		}
	}
}

// The relay that may found a log is no voter of this one, whose leader cannot take the former member out.
func TestALogWithALeaderIsNotFoundedAnewForAFormerMember(t *testing.T) {
	t.Parallel()
	const kindReport = 6
	w := newWorld(t, 1, 6)
	w.voters = []cluster.RelayID{2, 3, 4, 5, 6}
	w.begin().run(5 * time.Second)
	before := w.leader().store.ledger.Mark().Log
	w.lose = func(_, _ *relay, datagram []byte) bool { return datagram[0] == kindReport }
	w.run(2 * time.Second)
	gone := w.relays[1+slices.IndexFunc(w.relays[1:], func(r *relay) bool { return r != w.leader() })]
	gone.crash()
	w.revise(w.layout.Only(func(relay cluster.Relay) bool { return relay.ID != gone.ID }))
	w.run(30 * time.Second)
	if w.leader().must(mute); w.leader().store.ledger.Mark().Log != before {
		t.Error("it was founded anew")
	}
}

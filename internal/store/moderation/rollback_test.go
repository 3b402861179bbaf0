package moderation

import (
	"errors"
	"fmt"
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

// The relay that may found a log hears of no leader, though there is one. A partition comes between them just as it gives up.
func TestALogThatIsFoundedForAFormerMemberLacksNoConfirmedDecision(t *testing.T) {
	t.Parallel()
	const kindOffice, kindReport = 3, 6
	for _, why := range []string{"it is paused", "the leader's answers are lost"} {
		w := newWorld(t, 1, 10)
		w.voters = []cluster.RelayID{6, 7, 8, 9, 10}
		w.begin().run(5 * time.Second)
		founder, leader, unheard := w.relays[0], w.leader(), false
		w.lose = func(_, to *relay, datagram []byte) bool {
			return datagram[0] == kindReport && to == leader || unheard && to == founder && datagram[0] == kindOffice
		}
		w.run(2 * time.Second)
		gone := w.relays[5+slices.IndexFunc(w.relays[5:], func(r *relay) bool { return r != leader })]
		gone.crash()
		w.revise(w.layout.Only(func(relay cluster.Relay) bool { return relay.ID != gone.ID }))
		w.voters = w.voters[:5]
		w.run(10 * time.Second)
		if unheard = why != "it is paused"; !unheard {
			w.run(30 * time.Millisecond) // so that no answer waits for it
			founder.pausedUntil = w.now.Add(5 * time.Second)
		}
		w.run(4900 * time.Millisecond)
		for _, r := range w.relays[5:] {
			r.side = 1
		}
		w.after(time.Second, w.notice)
		outcomes := make([]*Outcome, 20)
		for i := range outcomes {
			request := mute
			request.Meeting = fmt.Sprint(i)
			outcomes[i], _ = leader.call(request)
		}
		w.run(15 * time.Second)
		if !slices.ContainsFunc(outcomes, func(o *Outcome) bool { return o.Err == nil }) {
			t.Fatalf("%s: no mute is confirmed", why)
		}
		check := func(refusals ...error) {
			for i, muted := range outcomes {
				stale := on(protocol.Unmute, "bo")
				stale.Meeting, stale.IfSeen = fmt.Sprint(i), true
				if o := founder.ask(stale); muted.Err == nil && !slices.ContainsFunc(refusals, func(err error) bool { return errors.Is(o.Err, err) }) {
					t.Errorf("%s: after a confirmed mute, a stale request gets %+v", why, o)
				}
			}
		}
		check(ErrChanged, ErrUnavailable)
		for _, r := range w.relays {
			r.side = 0
		}
		w.lose = nil
		w.notice()
		w.run(20 * time.Second)
		check(ErrChanged)
	}
}

package moderation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/protocol"
)

// recover is the operator's: the relays that are down leave the layout, and the log of members is founded anew.
func (w *world) recover() {
	w.layout = w.layout.Only(func(relay cluster.Relay) bool { return w.relays[relay.ID-1].store != nil })
	w.voters, w.era = nil, w.era+1
	for _, relay := range w.layout.Relays() {
		w.voters = append(w.voters, relay.ID)
		w.relays[relay.ID-1].store.Reload(w.layout)
	}
}

func TestRecoverKeepsWhatWasConfirmed(t *testing.T) {
	t.Parallel()
	for _, shape := range [][]int{{2}, {3}, {2, 3}, {7, 2}} {
		w := newWorld(t, 1, shape...).begin()
		left := w.relays[len(w.relays)-1]
		seen := w.relays[0].must(mute)
		for _, r := range w.relays[:len(w.relays)-1] {
			r.crash()
		}
		if w.run(10 * time.Second); !errors.Is(left.ask(unmute).Err, ErrUnavailable) || left.store.Deciding().Votes != left.store.Deciding().Leaderless {
			t.Errorf("with %v, the last relay is %+v, and decides", shape, left.store.Deciding())
		}
		w.recover()
		if got := left.read(mute); !got.Yes || got.Version != seen {
			t.Errorf("with %v it reads %+v", shape, got)
		}
		left.must(unmute)
	}
}

func TestRecoverLeavesALogThatHasALeader(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3).begin()
	before := w.leader().store.ledger.Mark().Log
	w.follower().crash()
	w.recover()
	w.run(20 * time.Second)
	if w.leader().must(mute); w.leader().store.ledger.Mark().Log != before {
		t.Error("it was founded anew")
	}
}

// The backups are of different times, and only one has the mute. Its log of decisions is older than its rulings.
func TestARestoreMergesTheLedgers(t *testing.T) {
	t.Parallel()
	for newest := range 7 {
		w := newWorld(t, 1, 5, 2).begin()
		var backups [][2]disklog.Contents
		for _, r := range w.relays {
			backups = append(backups, [2]disklog.Contents{r.rulings, r.log})
		}
		seen := w.relays[0].must(mute)
		backups[newest][0] = w.relays[newest].rulings
		for i, r := range w.relays {
			r.rulings, r.log = backups[i][0], backups[i][1]
			r.rulings.Copied, r.log.Copied = true, true
		}
		stale := on(protocol.Unmute, "bo")
		stale.IfSeen = true
		if o := w.begin().relays[0].ask(stale); !errors.Is(o.Err, ErrChanged) || o.Version != seen {
			t.Errorf("with the newest on relay %d, a stale request gets %+v", newest+1, o)
		}
	}
}

func TestALeaderThatHasLostMostVotersCountsForNothingAtARecovery(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5).begin()
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == leader })
	left := others[0]
	left.must(mute)
	for _, r := range others[1:] {
		r.crash()
	}
	if w.run(10 * time.Second); !left.store.Deciding().Leaderless || !leader.store.Deciding().Leaderless {
		t.Errorf("they say %+v and %+v", left.store.Deciding(), leader.store.Deciding())
	}
	w.era++
	w.revise(w.layout.Only(func(relay cluster.Relay) bool { return relay.ID == leader.ID || relay.ID == left.ID }))
	left.must(on(protocol.Unmute, "bo"))
}

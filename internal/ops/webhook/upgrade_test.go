package webhook

import (
	"context"
	"encoding/json"
	"sync"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/inquiry"
)

// runEarlierRelease replaces a relay with one that keeps a book in memory, and speaks only of versions. It posts nothing.
func (w *world) runEarlierRelease(self cluster.Relay, version uint64) {
	w.reporter(self.ID).Close()
	var mu sync.Mutex
	held := &book{edition: edition{Version: version, Last: "earlier"}, Meetings: map[string]*meeting{}}
	r := &Reporter{stop: func() {}, courier: w.reporter(self.ID).courier}
	r.exchange = inquiry.New(w.reporter(self.ID).config.Send, func(ctx context.Context, from cluster.RelayID, question []byte) []byte {
		var theirs offer
		var fetched receipt
		if _ = json.Unmarshal(question, &theirs); theirs.Copy {
			text, _ := r.exchange.AskWhileAnswered(ctx, from, []byte("{}"), patience)
			_ = json.Unmarshal(text, &fetched)
		}
		mu.Lock()
		defer mu.Unlock()
		held.take(fetched.Version, fetched.Update)
		held.Durable = false
		text, _ := json.Marshal(receipt{held.Version, held.updateFor(theirs.edition)})
		return text
	})
	w.after(0, func() { w.reporters[self.ID] = r })
}

// copyEarlierBook is a round of such a relay as the reporter, which has two deputies and no ballot.
func (w *world) copyEarlierBook(t *testing.T, version uint64, from cluster.Relay) {
	question, _ := json.Marshal(offer{edition: edition{Version: version, Last: "earlier"}, Copy: true})
	others := w.reachable(from)[1:]
	for _, deputy := range others[:min(2, len(others))] {
		if _, err := w.reporter(from.ID).exchange.AskWhileAnswered(t.Context(), deputy.ID, question, patience); err != nil {
			t.Error(err)
		}
	}
}

func TestAnUpgradeWithTheFirstRelayDownHoldsUpNoEvent(t *testing.T) {
	for _, order := range [][]int{{1, 2}, {2, 1}, {1, 2, 3}, {4, 3, 2, 1}} {
		inWorldOf(t, 1+len(order), 0, func(t *testing.T, w *world) {
			relays := w.layout.Relays()
			w.after(0, func() { w.apart = []string{"east-1"} })
			for _, relay := range relays {
				w.runEarlierRelease(relay, 7)
			}
			for _, place := range order {
				w.after(6*time.Second, func() { w.apart = []string{"east-1", relays[place].Name} })
				w.after(2*time.Second, func() { w.apart = w.apart[:1] })
				if w.restart(relays[place]); order[0] != 1 && place != 1 {
					w.copyEarlierBook(t, 7, relays[1])
				}
			}
			w.after(5*time.Second, func() { w.homes["next"] = "east-2" })
			w.expect(t, 5*time.Second, "meeting.started next")
		})
	}
}

func TestAReporterWithoutBallotsRefillsItsDeputies(t *testing.T) {
	for _, version := range []uint64{0, 7} {
		inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
			relays := w.layout.Relays()
			w.runEarlierRelease(relays[0], version)
			w.copyEarlierBook(t, version, relays[0])
			w.after(time.Second, func() { w.apart, w.homes["next"] = []string{"east-1"}, "east-2" })
			w.expect(t, 5*time.Second, "meeting.started next")
		})
	}
}

func TestTheBookBecomesDurableWhenTheReporterWasUpgradedFirst(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		relays := w.layout.Relays()
		for _, relay := range relays {
			w.runEarlierRelease(relay, 7)
		}
		for _, relay := range relays {
			w.restart(relay)
			w.after(10*time.Second, func() {})
		}
		for _, relay := range relays {
			r := w.reporter(relay.ID)
			r.mu.Lock()
			if !r.book.Durable {
				t.Error(relay.Name, "still takes it for an upgrade")
			}
			r.mu.Unlock()
		}
	})
}

// The upgraded relays have no book, and the reporter that returns asks for no notes.
func TestAMeetingThatPassesWhileAnEarlierReleasesBookIsAwaitedIsReported(t *testing.T) {
	for _, copiesAtOnce := range []bool{false, true} {
		inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
			first := w.layout.Relays()[0]
			w.runEarlierRelease(first, 7)
			w.after(0, func() { w.apart = []string{first.Name} })
			w.after(5*time.Second, func() { w.homes["passing"] = "east-3" })
			w.after(4*time.Second, func() { delete(w.homes, "passing") })
			w.expect(t, 10*time.Second+pollEvery/4)
			if w.after(0, func() { w.apart = nil }); copiesAtOnce {
				w.copyEarlierBook(t, 7, first)
			}
			w.expect(t, 10*time.Second, "meeting.started passing", "meeting.ended passing")
		})
	}
}

// Both stand once a second, so one can outbid the other in every round.
func TestNotesAreEnteredThoughAnEarlierReleaseStandsAtTheSameInstant(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		first, noter := w.layout.Relays()[0], w.reporter(cluster.IDOf("east-2"))
		w.runEarlierRelease(first, 7)
		w.after(0, func() { w.apart = []string{first.Name} })
		w.after(5*time.Second, func() { w.homes["passing"] = "east-3" })
		w.after(4*time.Second, func() { delete(w.homes, "passing") })
		w.after(10*time.Second+pollEvery/50, func() { w.apart = nil })
		for range 4 {
			noter.mu.Lock()
			ballot := ballotAbove(noter.votes.Promised)
			noter.mu.Unlock()
			noter.heed(first.ID, offer{edition: noBookWanted, votes: votes{Promised: ballot}})
			time.Sleep(pollEvery)
		}
		w.expect(t, 0, "meeting.started passing", "meeting.ended passing")
	})
}

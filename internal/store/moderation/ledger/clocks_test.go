package ledger

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// Neither relay of a pair can outvote the other.
func TestAPairAcknowledgesNoRulingThatEndsWhenAClockIsPutRight(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	behind := w.relays[0]
	w.relays[1].clockAhead = 365 * oneDay
	w.wait(5 * time.Second)
	err := w.rule(behind, removal("ada"), true)
	behind.clockAhead = 365 * oneDay
	w.wait(5 * time.Second)
	if err == nil && !w.allSay(removal("ada"), true)() {
		t.Error("a removal that was acknowledged 5 s ago is gone")
	}
}

// removeAndLeap has a removal acknowledged by three relays, and then sets the last of their clocks ahead.
func removeAndLeap(t *testing.T, clocks int, leap Date) *world {
	w := newWorld(t, 1, 1, 3)
	w.wait(5 * time.Second)
	if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
		t.Fatal(err)
	}
	for _, r := range w.relays[3-clocks:] {
		r.clockAhead = leap
	}
	return w
}

func (w *world) wantRemoved() {
	w.t.Helper()
	if w.wait(5 * time.Second); !w.allSay(removal("ada"), true)() {
		w.t.Error("a removal of some seconds ago is not in force")
	}
}

func TestARemovalHoldsWhileMostClocksAreFarAhead(t *testing.T) {
	for _, clocks := range []int{2, 3} {
		w := removeAndLeap(t, clocks, 365*oneDay)
		w.wantRemoved()
		if err := w.rule(w.relays[2], removal("ada"), false); err != nil || !w.allSay(removal("ada"), false)() {
			t.Errorf("a readmission does not hold: %v", err)
		}
	}
}

func TestALeapThatHasStoodForAWeekIsBelieved(t *testing.T) {
	w := removeAndLeap(t, 3, 365*oneDay)
	w.wantRemoved()
	w.now = w.now.Add(lapsedSpan)
	if w.wait(5 * time.Second); !w.allSay(removal("ada"), false)() {
		t.Error("a removal of a year ago is in force")
	}
}

func TestARemovalHoldsOnARelayThatStartsWhileMostClocksAreFarAhead(t *testing.T) {
	known.Bug(t, "bug-clocks-far-ahead-suspend-rulings", "is not in force", func(t *testing.T) {
		w := removeAndLeap(t, 3, 365*oneDay)
		w.start(w.relays[0])
		w.wantRemoved()
	})
}

func TestAMuteHoldsWhileMostClocksAreFarAhead(t *testing.T) {
	known.Bug(t, "bug-clocks-far-ahead-suspend-rulings", "is not in force", func(t *testing.T) {
		w, mute := newWorld(t, 1, 1, 1), Question{"all-hands", "ada", CameraMuted}
		if err := w.rule(w.relays[0], mute, true); err != nil {
			t.Fatal(err)
		}
		w.relays[0].clockAhead = 365 * oneDay
		if w.wait(5 * time.Second); !w.allSay(mute, true)() {
			t.Error("a mute of some seconds ago is not in force")
		}
	})
}

func TestAnEndingIsNotDatedByAClockThatIsBehind(t *testing.T) {
	for _, size := range []int{2, 3} {
		w, ended := newWorld(t, 1, 1, size), Question{Meeting: "all-hands", Topic: Ended}
		for _, r := range w.relays[1:] {
			r.clockAhead = 3000
		}
		w.wait(5 * time.Second)
		right := w.relays[1].node.Date(w.now)
		if err := w.rule(w.relays[0], ended, true); err != nil {
			t.Fatal(err)
		}
		if at := w.relays[1].node.Lookup(ended).At; at > right || at+50 < right {
			t.Errorf("an ending at %d is dated %d", right, at)
		}
	}
}

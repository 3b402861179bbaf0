package ledger

import (
	"testing"
	"time"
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

func TestALeapIsBelievedOnceARemovalHasRunItsTime(t *testing.T) {
	w := removeAndLeap(t, 3, 365*oneDay)
	w.wantRemoved()
	w.now = w.now.Add(Retention)
	if w.wait(5 * time.Second); !w.allSay(removal("ada"), false)() {
		t.Error("a removal of a year ago is in force")
	}
}

func TestARemovalHoldsOnARelayThatStartsWhileMostClocksAreFarAhead(t *testing.T) {
	w := removeAndLeap(t, 3, 365*oneDay)
	w.start(w.relays[0])
	w.wantRemoved()
	w.relays[1].disk = nil
	w.start(w.relays[1])
	w.wantRemoved()
	w.stopAll()
	for _, r := range w.relays {
		w.start(r)
	}
	w.wantRemoved()
	w.now = w.now.Add(Retention)
	if w.wait(5 * time.Second); !w.allSay(removal("ada"), false)() {
		t.Error("a removal of a year ago is in force")
	}
}

func TestARemovalHoldsThroughALeapThoughMostStartFirstWithEmptyDisks(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := removeAndLeap(t, 3, 200*oneDay)
		w.stopAll()
		for _, r := range w.relays[1:] {
			r.disk = nil
			w.start(r)
		}
		w.wait(20 * time.Second)
		for _, r := range w.relays {
			if restart || r.node == nil {
				w.start(r)
			}
		}
		w.wantRemoved()
		w.now = w.now.Add(Retention)
		if w.wait(5 * time.Second); !w.allSay(removal("ada"), false)() {
			t.Error("the leap has stood for 90 days, and is not believed")
		}
	}
}

func TestARemovalHoldsThroughALeapWhicheverRelaysKeepTheirDisks(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 2, 4)
		w.wait(5 * time.Second)
		if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
			t.Fatal(err)
		}
		w.stopAll()
		for i, place := range w.random.Perm(len(w.relays)) {
			r := w.relays[place]
			if r.clockAhead = 200 * oneDay; i < 5+int(seed%3) {
				r.disk = nil
			}
			w.start(r)
			w.wait(time.Duration(w.random.IntN(2000)) * time.Millisecond)
		}
		w.wantRemoved()
	}
}

func TestARelayThatWasOffForLongTakesTheDateOfThoseThatRan(t *testing.T) {
	w := removeAndLeap(t, 0, 0)
	w.relays[0].node = nil
	for range 100 {
		w.now = w.now.Add(24 * time.Hour)
		w.wait(time.Second)
	}
	for _, restarted := range [][]*relay{w.relays[:1], w.relays} {
		for _, r := range restarted {
			w.start(r)
		}
		if w.wait(5 * time.Second); !w.allSay(removal("ada"), false)() {
			t.Errorf("after %d relays have started, a removal of 100 days ago is in force", len(restarted))
		}
	}
}

// muteAndLeap has a mute acknowledged, and then sets the clock ahead.
func muteAndLeap(t *testing.T, leap Date) {
	w, mute := newWorld(t, 1, 1, 1), Question{"all-hands", "ada", CameraMuted}
	if err := w.rule(w.relays[0], mute, true); err != nil {
		t.Fatal(err)
	}
	w.relays[0].clockAhead = leap
	w.wait(5 * time.Second)
	if node := w.relays[0].node; !w.allSay(mute, true)() || !node.Recent(w.now, node.Lookup(mute)) {
		t.Error("a mute of some seconds ago is not in force")
	}
}

func TestAMuteHoldsWhileMostClocksAreFarAhead(t *testing.T) { muteAndLeap(t, 365*oneDay) }

// The clock was a year behind, and has been put right.
func TestAPlaceOnStageFromAfterALeapLastsADay(t *testing.T) {
	w, stage := removeAndLeap(t, 3, 365*oneDay), Question{"all-hands", "bo", OnStage}
	w.wait(5 * time.Second)
	node := w.relays[0].node
	if err := w.rule(w.relays[0], stage, true); err != nil || !node.Recent(w.now, node.Lookup(stage)) {
		t.Fatalf("it does not count: %v", err)
	}
	if w.now = w.now.Add(StageSpan + time.Minute); node.Recent(w.now, node.Lookup(stage)) {
		t.Error("it counts the day after")
	}
}

func TestAMuteHoldsInAnEmptyMeetingWhileMostClocksAreDaysAhead(t *testing.T) {
	muteAndLeap(t, 2*oneDay)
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

func TestARemovalHoldsIfAllStartInALeapAndOneHasLostItsDisk(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 2, 3)
		w.wait(5 * time.Second)
		if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
			t.Fatal(err)
		}
		w.stopAll()
		w.relays[4].disk = nil
		for _, r := range w.relays {
			r.clockAhead = 200 * oneDay
			w.start(r)
		}
		w.wantRemoved()
	}
}

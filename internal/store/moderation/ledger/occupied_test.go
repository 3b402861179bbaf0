package ledger

import (
	"testing"
	"time"
)

var mute = Question{"all-hands", "ada", CameraMuted}

func (w *world) wantMuted(when string, want bool) {
	w.t.Helper()
	for _, r := range w.relays {
		w.within(2*time.Second, "fetching the meeting", func() bool { return r.node.Knows(w.now, mute.Meeting) })
		if ruling := r.node.Lookup(mute); (ruling.Yes && r.node.Recent(w.now, ruling)) != want {
			w.t.Fatalf("%s, on %s the mute's force is not %v", when, r.Name, want)
		}
	}
}

// occupyAndMute gives the meeting a client on the last relay. Some relays do not keep it.
func occupyAndMute(t *testing.T) (*world, *Node) {
	w := newWorld(t, 1, 1, 7)
	w.wait(5 * time.Second)
	home := w.relays[6].node
	w.within(time.Second, "fetching the meeting", func() bool { return home.Knows(w.now, mute.Meeting) })
	home.Use(w.now, mute.Meeting, +1)
	w.mustWrite(w.relays[0], Write{Question: mute, Yes: true})
	return w, home
}

func TestNothingLapsesInAnOccupiedMeetingWhenClocksLeap(t *testing.T) {
	for _, leap := range []Date{oneDay, 2 * oneDay, 30 * oneDay} {
		w, home := occupyAndMute(t)
		for _, r := range w.relays {
			r.clockAhead = leap
		}
		if w.until(3*time.Second, func() bool { return !home.Recent(w.now, home.Lookup(mute)) }) >= 0 {
			t.Fatalf("after a leap of %d ms it lapses on its client's relay", leap)
		}
		w.wantMuted("after the leap", true)
		w.start(w.relays[0])
		w.wait(3 * time.Second)
		w.wantMuted("after a restart", true)
		for range provingSpan/(5*time.Minute) + 1 {
			w.now = w.now.Add(5 * time.Minute)
			w.wait(4 * step)
		}
		w.wantMuted("once the leap is believed", true)
		home.Use(w.now, mute.Meeting, -1)
		w.now = w.now.Add(20 * time.Minute)
		w.wantMuted("once the meeting is over", false)
	}
}

func TestAMuteLastsAsLongAsItsMeetingAndIsNotHandedDown(t *testing.T) {
	w, home := occupyAndMute(t)
	for range 3 * 24 * 12 {
		w.now = w.now.Add(5 * time.Minute)
		w.wait(4 * step)
	}
	w.wait(2 * time.Second)
	w.wantMuted("on the third day", true)
	home.Use(w.now, mute.Meeting, -1)
	w.now = w.now.Add(time.Hour)
	home.Use(w.now, mute.Meeting, +1)
	w.wait(3 * time.Second)
	w.wantMuted("in the next meeting", false)
}

func TestARemovalCountsRunningTime(t *testing.T) {
	run := func(w *world, days int) {
		for range days {
			w.now = w.now.Add(24 * time.Hour)
			w.wait(time.Second)
		}
	}
	w := removeAndLeap(t, 0, 0)
	run(w, 60)
	for _, r := range w.relays {
		r.clockAhead = 45 * oneDay
	}
	w.wantRemoved()
	w.stopAll()
	for _, r := range w.relays {
		w.start(r)
	}
	run(w, 28)
	w.wantRemoved()
	if run(w, 5); !w.allSay(removal("ada"), false)() {
		t.Error("it is in force after 93 days of running")
	}
}

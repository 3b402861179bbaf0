package reporter

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

func TestEventsOutliveARestartOfEveryRelay(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["long"], w.homes["cut short"] = "west-2", "west-2" })
		w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-2" })
		w.after(5*time.Second, func() { delete(w.homes, "waiting") })
		w.after(10*time.Second, func() { w.apart = []string{"east-1", "east-2", "west-1"} })
		w.powerCut(w.layout.Relays()...)
		w.after(0, func() { w.refusing = false; delete(w.homes, "cut short") })
		w.after(2*unreachedFor, func() { w.apart = nil; clear(w.homes) })
		w.expect(t, 15*time.Second, "meeting.started cut short", "meeting.started long", "meeting.started waiting",
			"meeting.ended waiting", "meeting.ended cut short", "meeting.ended long")
		for _, h := range w.hosts {
			if saved := bytes.Join(slices.Concat(h.outbox, h.streams), nil); len(h.outbox) == 0 || bytes.Contains(saved, []byte("long")) {
				t.Errorf("with no meeting left, %s has %q", h.Name, saved)
			}
		}
	})
}

func TestARelayThatRestartsBetweenTwoCutsHandsTheOutboxOn(t *testing.T) {
	restartBetweenCuts(t, func(w *world, relay cluster.Relay) { w.powerCut(relay) })
}

func TestARelayThatLosesItsDiskBetweenTwoCutsRepeatsNoEvent(t *testing.T) {
	restartBetweenCuts(t, (*world).restart)
}

// restartBetweenCuts restarts the only relay that is in both majorities.
func restartBetweenCuts(t *testing.T, restart func(*world, cluster.Relay)) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.apart = []string{"west-2", "west-3", "west-4"} })
		w.after(unreachedFor, func() { w.homes["brief"] = "west-1" })
		w.after(5*time.Second, func() { w.homes["long"] = "west-1"; delete(w.homes, "brief") })
		w.after(10*time.Second, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
		restart(w, w.layout.Regions[1].Relays[0])
		w.expect(t, 2*unreachedFor, "meeting.started brief", "meeting.started long", "meeting.ended brief")
	})
}

func TestEventsComeThoughNoDiskWorks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.noDisks = true
		w.after(0, func() { w.homes["long"] = "west-2" })
		w.expect(t, 5*time.Second, "meeting.started long")
	})
}

// crashWithNoDisk has a meeting begin once every disk has failed. Then all relays crash, and their disks work again.
func (w *world) crashWithNoDisk(meanwhile func()) {
	w.after(10*time.Second, func() { w.noDisks = true })
	w.after(5*time.Second, w.meet("room", "west-2", 1))
	w.after(5*time.Second, meanwhile)
	w.after(time.Minute, func() { w.noDisks = false })
	w.powerCut(w.layout.Relays()...)
}

func TestAMeetingThatNoDiskHasSavedIsNotLostInACrash(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.crashWithNoDisk(w.leave("room"))
		w.expect(t, time.Minute, wholeMeeting("room")...)
	})
}

func TestAStartThatNoDiskHasSavedComesAgainAfterACrashOfAll(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.crashWithNoDisk(func() {})
		w.expect(t, time.Minute, slices.Repeat(wholeMeeting("room")[:2], 2)...)
		w.receiver.Breaches = slices.DeleteFunc(w.receiver.Breaches, func(breach string) bool { return strings.Contains(breach, "comes while that runs") })
	})
}

func TestAnOldOutboxThatComesBackReplacesNoLaterOne(t *testing.T) {
	inWorldOf(t, 2, 1, func(t *testing.T, w *world) {
		for range 50 { // so the old outbox has had many ballots
			w.after(2*time.Second, func() { w.apart = []string{"west-1"} })
			w.after(2*time.Second, func() { w.apart = nil })
		}
		w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
		for _, relay := range w.layout.Regions[0].Relays {
			w.hosts[relay.ID].node = nil
		}
		w.run(5 * time.Second) // for what is under way
		for _, relay := range w.layout.Regions[0].Relays {
			w.restart(relay)
		}
		w.after(unreachedFor+5*time.Second, func() { w.homes["running"] = "east-2" })
		w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "east-2" })
		w.after(5*time.Second, func() { delete(w.homes, "waiting") })
		w.after(10*time.Second, func() { w.apart = nil })
		w.after(5*time.Second, func() { w.refusing = false })
		w.expect(t, time.Minute, "meeting.started running", "meeting.started waiting", "meeting.ended waiting")
	})
}

// The second relay is in both majorities, and forgets what its disk did not take.
func TestAFailedWriteIsNoCopy(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		second := w.host("east-2")
		w.after(5*time.Second, func() { w.apart, w.refusing, second.noDisk = []string{"east-3"}, true, true })
		w.after(2*unreachedFor, w.meet("room", "east-1", 1))
		w.after(5*time.Second, w.leave("room"))
		w.after(time.Minute, func() { w.apart, second.noDisk = []string{"east-1"}, false })
		w.powerCut(second.Relay)
		w.after(time.Minute, func() { w.apart, w.refusing = nil, false })
		w.expect(t, time.Minute, wholeMeeting("room")...)
	})
}

func TestEventsThatWaitOutliveACopyOfEveryDisk(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.refusing = true
		w.after(5*time.Second, w.meet("room", "west-1", 1))
		w.after(5*time.Second, w.leave("room"))
		w.run(time.Minute)
		for _, h := range w.hosts {
			h.copied, w.refusing = true, false
		}
		w.powerCut(w.layout.Relays()...)
		w.expect(t, 10*time.Second, wholeMeeting("room")...)
	})
}

func TestARelayWithAnOldCopyOfItsDiskMakesNoMajority(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		second := w.host("east-2")
		w.after(5*time.Second, func() { w.apart, w.refusing = []string{"east-3"}, true })
		old := second.outbox
		w.after(2*unreachedFor, w.meet("room", "east-1", 1))
		w.after(5*time.Second, w.leave("room"))
		w.after(time.Minute, func() { w.apart, second.outbox, second.copied = []string{"east-1"}, old, true })
		w.powerCut(second.Relay)
		w.after(time.Minute, func() { w.apart, w.refusing = nil, false })
		w.expect(t, time.Minute, wholeMeeting("room")...)
	})
}

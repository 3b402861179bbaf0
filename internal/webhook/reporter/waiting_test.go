package reporter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// loseTheOnlyCopyInReach leaves the west with an old outbox, or none. The newest has two meetings, and events that wait.
func (w *world) loseTheOnlyCopyInReach(lost int) {
	w.after(5*time.Second, func() { w.apart = []string{"west-2", "west-3", "west-4"} })
	w.after(5*time.Second, func() { w.homes["long"], w.homes["ending"] = "west-1", "west-1" })
	w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-1" })
	w.after(5*time.Second, func() { delete(w.homes, "waiting") })
	w.after(10*time.Second, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
	for _, relay := range w.layout.Regions[1].Relays[:lost] {
		w.restart(relay)
	}
	w.after(0, func() { w.refusing = false })
}

var beforeTheLoss = []string{"meeting.started ending", "meeting.started long", "meeting.started waiting", "meeting.ended waiting"}

func TestMeetingsThatPassWhileTheOutboxIsAwaitedAreReportedOnce(t *testing.T) {
	for lost := 1; lost <= 3; lost++ {
		inWorld(t, func(t *testing.T, w *world) {
			w.loseTheOnlyCopyInReach(lost)
			w.after(time.Minute, func() { w.homes["passing"] = "west-3"; delete(w.homes, "ending") })
			w.after(10*time.Second, func() { delete(w.homes, "passing") })
			w.after(time.Minute, func() { w.apart = nil })
			w.after(time.Minute, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
			w.expect(t, time.Minute, append(beforeTheLoss, "meeting.started passing", "meeting.ended ending", "meeting.ended passing")...)
		})
	}
}

func TestABlankRelayThatRestartsWithAnOldOutboxStillDoesNotCount(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.loseTheOnlyCopyInReach(1)
		w.run(time.Minute)
		w.powerCut(w.layout.Regions[1].Relays...)
		w.after(time.Minute, func() { w.apart = nil })
		w.expect(t, time.Minute, beforeTheLoss...)
	})
}

func TestEventsComeOnceTheAwaitedRelaysHaveLeftTheFile(t *testing.T) {
	inWorldOf(t, 2, 1, func(t *testing.T, w *world) {
		// It is between two rounds, or an offer that is on its way could refill the lost disk.
		w.after(5*time.Second+time.Second/2, func() { w.apart = []string{"west-1"} })
		w.restart(w.layout.Regions[0].Relays[1])
		w.powerCut(w.layout.Regions[0].Relays[0])
		w.after(5*time.Second, func() { w.homes["passing"] = "east-1" })
		w.after(5*time.Second, func() { delete(w.homes, "passing") })
		w.expect(t, time.Minute)
		w.layout = cluster.Layout{Regions: w.layout.Regions[:1]}
		w.expect(t, 5*time.Second, "meeting.started passing", "meeting.ended passing")
	})
}

func TestRelaysThatAreNewToTheFileAreNotAwaited(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		var west cluster.Region
		for n := range 4 {
			name := fmt.Sprint("west-", n+1)
			west.Relays = append(west.Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: 1})
		}
		absent := []string{"west-1", "west-2", "west-3", "west-4"}
		w.after(5*time.Second, func() { w.unlinked = func(a, b string) bool { return a != b && slices.Contains(absent, a) } })
		w.layout = cluster.Layout{Regions: []cluster.Region{w.layout.Regions[0], west}}
		w.restart(west.Relays[0])
		w.after(5*time.Second, func() { absent, w.homes["next"] = absent[1:], "east-1" })
		w.expect(t, unreachedFor+5*time.Second, "meeting.started next")
	})
}

func TestAMajorityThatLosesEveryDiskInALongCutRepeatsNoEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.loseTheOnlyCopyInReach(4)
		w.after(time.Minute, func() { w.apart = nil })
		w.expect(t, time.Minute, beforeTheLoss...)
	})
}

// cutAndLoseADisk leaves the east with no majority, and the west waiting for the outbox.
func (w *world) cutAndLoseADisk() {
	w.after(5*time.Second+time.Second/2, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
	w.restart(w.layout.Relays()[6])
}

func TestAMeetingBeyondACutErasesNoneThatPassedWhileTheOutboxWasAwaited(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.cutAndLoseADisk()
		w.after(10*time.Second, w.meet("among", "west-1", 1))
		w.after(4*time.Second, w.leave("among"))
		w.after(10*time.Second, w.meet("beyond", "east-1", 2))
		w.after(4*time.Second, w.leave("beyond"))
		w.expect(t, 10*time.Second)
		w.after(0, func() { w.apart = nil })
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("among"), wholeMeeting("beyond"))...)
	})
}

func TestASenderThatCrossesACutWhileTheOutboxIsAwaitedIsReportedOnce(t *testing.T) {
	for _, homes := range [][]string{{"east-1", "west-1"}, {"west-1", "east-1"}} {
		inWorld(t, func(t *testing.T, w *world) {
			w.cutAndLoseADisk()
			for _, home := range homes {
				w.after(10*time.Second, w.meet("room", home, 1))
			}
			w.after(10*time.Second, w.leave("room"))
			w.after(10*time.Second, func() { w.apart = nil })
			w.expect(t, time.Minute, wholeMeeting("room")...)
		})
	}
}

func TestAMeetingThatBeginsAsTheReporterIsCutOffIsReported(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(10*time.Second+time.Second/2, w.meet("near", "east-2", 1))
		w.after(time.Second/2+50*time.Millisecond, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
		w.restart(w.layout.Relays()[6])
		w.after(0, w.meet("beyond", "west-1", 2))
		w.after(5*time.Second, w.leave("beyond"))
		w.after(12*time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("near")[:2], wholeMeeting("beyond"))...)
	})
}

func TestARestoredRelayIsReadyWithoutADeadOneAndSaysWhatItLacks(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		first, second := w.host("east-1"), w.host("east-2")
		w.after(5*time.Second, func() { w.apart, first.copied, second.copied = []string{"east-3"}, true, true })
		w.powerCut(first.Relay, second.Relay)
		w.run(time.Minute)
		if state := second.node.Custody(w.now); state.Behind || state.Thin == "" {
			t.Errorf("with no reporter it says %+v", state)
		}
		w.apart = nil
		w.run(5 * time.Second)
		if state := second.node.Custody(w.now); state.Behind || state.Thin != "" {
			t.Errorf("with all relays it says %+v", state)
		}
	})
}

package webhook

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// cutAndLoseADisk leaves the east with no majority, and the west waiting for the book.
func (w *world) cutAndLoseADisk() {
	w.after(5*time.Second+pollEvery/2, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
	w.restart(w.layout.Relays()[6])
}

func TestAMeetingBeyondACutErasesNoneThatPassedWhileTheBookWasAwaited(t *testing.T) {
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

func TestASenderThatCrossesACutWhileTheBookIsAwaitedIsReportedOnce(t *testing.T) {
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

// The earlier release would have posted the meeting's events, so the receiver must get none from the rest.
func TestAMeetingThatAnEarlierReleaseHasReportedDoesNotStartAgainWhenItsBookIsLost(t *testing.T) {
	for _, staysAway := range []int{0, 3} { // with three away, the relay that was cut off reports
		t.Run(fmt.Sprint(staysAway), func(t *testing.T) {
			inWorldOf(t, 3, 4, func(t *testing.T, w *world) {
				earlier := w.layout.Regions[0].Relays
				for _, relay := range earlier {
					w.runEarlierRelease(relay, 7)
				}
				w.after(10*time.Second, w.meet("room", "west-1", 1))
				w.after(4*time.Second+pollEvery/2, func() { w.apart = []string{"west-1", "west-2"} })
				w.after(6*time.Second, func() { w.apart = nil })
				w.after(4*time.Second, w.leave("room"))
				w.after(12*time.Second, func() { w.apart = []string{"east-1", "east-2", "east-3"}[:staysAway] })
				for _, relay := range earlier {
					w.restart(relay)
				}
				w.after(time.Minute, w.meet("next", "west-1", 2))
				w.expect(t, 10*time.Second, wholeMeeting("next")[:2]...)
			})
		})
	}
}

func TestASenderBeyondALongCutIsReportedThoughTheRestHaveEndedItsMeeting(t *testing.T) {
	play := func(t *testing.T, cutFor time.Duration) {
		inWorld(t, func(t *testing.T, w *world) {
			w.after(5*time.Second, w.meet("hall", "west-1", 0))
			w.after(5*time.Second+pollEvery/2, func() { w.apart = []string{"west-1"} })
			w.after(5*time.Second, w.meet("hall", "west-1", 1))
			w.after(5*time.Second, w.meet("hall", "west-1", 0))
			w.after(cutFor-10*time.Second, func() { w.apart = nil })
			w.after(time.Minute, func() {
				if !slices.Contains(w.story, "source.started hall") || !slices.Contains(w.story, "source.ended hall") {
					t.Errorf("the receiver has %q, and lacks the sender's events", w.story)
				}
			})
		})
	}
	t.Run("20 s", func(t *testing.T) { play(t, 20*time.Second) })
	t.Run("45 s", func(t *testing.T) {
		known.Bug(t, "bug-meetings-beyond-a-cut-go-unreported", "lacks the sender's events", func(t *testing.T) { play(t, 45*time.Second) })
	})
}

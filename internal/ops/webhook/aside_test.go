package webhook

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func wholeMeeting(name string) []string {
	return []string{"meeting.started " + name, "source.started " + name, "source.ended " + name, "meeting.ended " + name}
}

// meet puts a meeting and its one source on a relay.
func (w *world) meet(name, home string, source protocol.SourceID) func() {
	return func() {
		if w.senders == nil {
			w.senders = map[string]protocol.SourceID{}
		}
		w.homes[name], w.senders[name] = home, source
	}
}

func (w *world) leave(name string) func() { return func() { delete(w.homes, name) } }

// inEachMinority has a relay, the reporter or another, reach no majority from when cut is called until heal is.
func inEachMinority(t *testing.T, play func(t *testing.T, w *world, home string, cut, heal func())) {
	for _, minority := range [][]string{{"east-1"}, {"west-1"}, {"east-3", "east-1", "east-2"}, {"west-3", "west-2"}} {
		for _, restIsSplit := range []bool{false, true} {
			t.Run(fmt.Sprint(minority, restIsSplit), func(t *testing.T) {
				inWorld(t, func(t *testing.T, w *world) {
					play(t, w, minority[0], func() {
						if w.apart = minority; restIsSplit {
							w.unlinked = func(a, b string) bool { return a != b && !slices.Contains(minority, a) }
						}
					}, func() { w.apart, w.unlinked = nil, nil })
				})
			})
		}
	}
}

func TestMeetingsThatPassWithNoMajorityInReachAreReportedOnce(t *testing.T) {
	for _, beforeTheHeal := range []time.Duration{time.Second, 3 * time.Second, time.Minute} {
		inEachMinority(t, func(t *testing.T, w *world, home string, cut, heal func()) {
			w.after(5*time.Second, cut)
			for source := range protocol.SourceID(2) {
				w.after(10*time.Second, w.meet("room", home, 1+source))
				w.after(4*time.Second, w.leave("room"))
			}
			w.after(beforeTheHeal, heal)
			w.after(10*time.Second, cut)
			w.after(10*time.Second, heal)
			w.expect(t, time.Minute, slices.Repeat(wholeMeeting("room"), 2)...)
		})
	}
}

func TestAMeetingThatPassesBeforeMostRelaysHaveEverStartedIsReported(t *testing.T) {
	inEachMinority(t, func(t *testing.T, w *world, home string, _, heal func()) {
		w.after(0, func() { w.unlinked = func(a, b string) bool { return a != b } })
		w.after(5*time.Second, w.meet("room", home, 1))
		w.after(4*time.Second, w.leave("room"))
		w.after(time.Minute, heal)
		w.expect(t, time.Minute, wholeMeeting("room")...)
	})
}

func TestASenderThatLeavesAMinorityMakesNoEvent(t *testing.T) {
	for _, script := range []string{"meet cut move heal leave", "cut meet move heal leave", "meet cut move leave heal", "cut meet move leave heal"} {
		t.Run(script, func(t *testing.T) {
			inEachMinority(t, func(t *testing.T, w *world, home string, cut, heal func()) {
				steps := map[string]func(){"meet": w.meet("room", home, 1), "move": w.meet("room", "west-4", 1), "leave": w.leave("room"), "cut": cut, "heal": heal}
				for step := range strings.FieldsSeq(script) {
					w.after(10*time.Second, steps[step])
				}
				w.expect(t, time.Minute, wholeMeeting("room")...)
			})
		})
	}
}

func TestACutThatHealsDuringALookMakesNoEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(10*time.Second, func() { w.unlinked = func(a, b string) bool { return a != b } })
		w.after(10*time.Second, w.meet("room", "east-1", 1))
		w.after(10*time.Second, w.meet("room", "west-4", 1))
		w.after(10*time.Second, func() {
			w.looks = func(relay string) {
				if relay == "east-1" {
					w.unlinked = nil
				}
			}
		})
		w.after(10*time.Second, w.leave("room"))
		w.expect(t, time.Minute, wholeMeeting("room")...)
	})
}

// passOnBothSides has a meeting pass beyond a cut, and then one among the rest.
func (w *world) passOnBothSides() {
	w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
	w.after(5*time.Second, w.meet("beyond", "west-1", 1))
	w.after(4*time.Second, w.leave("beyond"))
	w.after(10*time.Second, w.meet("among", "east-2", 2))
	w.after(4*time.Second, w.leave("among"))
	time.Sleep(10 * time.Second)
}

func TestAMeetingBeyondACutIsReportedThoughTheRestHaveReportedLaterOnes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.passOnBothSides()
		w.after(0, func() { w.apart = nil })
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("among"), wholeMeeting("beyond"))...)
	})
}

func TestAReporterThatIsCutOffBeforeItHasCopiedAnEventLosesNoMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("before", "east-2", 1))
		w.after(4*time.Second, w.leave("before"))
		w.after(10*time.Second+pollEvery/2, w.meet("beyond", "east-1", 2))
		w.after(pollEvery/2+time.Millisecond, func() { w.apart = []string{"east-1"} })
		w.after(4*time.Second, w.leave("beyond"))
		w.after(10*time.Second, w.meet("among", "east-2", 3))
		w.after(4*time.Second, w.leave("among"))
		w.after(10*time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("before"), wholeMeeting("among"), wholeMeeting("beyond"))...)
	})
}

func TestAMeetingBeyondACutIsReportedThoughARelayRestarts(t *testing.T) {
	for name, place := range map[string]int{"the reporter": 0, "the one that noted it": 3} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, "bug-meetings-beyond-a-cut-go-unreported", "the receiver has", func(t *testing.T) {
				inWorld(t, func(t *testing.T, w *world) {
					w.passOnBothSides()
					w.powerCut(w.layout.Relays()[place])
					w.after(10*time.Second, func() { w.apart = nil })
					w.expect(t, time.Minute, slices.Concat(wholeMeeting("among"), wholeMeeting("beyond"))...)
				})
			})
		})
	}
}

package reporter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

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
	t.Parallel()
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
	t.Parallel()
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

func TestASenderThatMovesBetweenLoneRelaysMakesNoEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(10*time.Second, func() { w.unlinked = func(a, b string) bool { return a != b } })
		w.after(10*time.Second, w.meet("room", "east-1", 1))
		w.after(10*time.Second, w.meet("room", "west-4", 1))
		w.after(10*time.Second, func() { w.unlinked = nil })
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
	w.run(10 * time.Second)
}

func TestAMeetingBeyondACutIsReportedThoughTheRestHaveReportedLaterOnes(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.passOnBothSides()
		w.after(0, func() { w.apart = nil })
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("among"), wholeMeeting("beyond"))...)
	})
}

func TestAMeetingBeyondACutIsReportedThoughARelayRestarts(t *testing.T) {
	for name, place := range map[string]int{"the reporter": 0, "the one that noted it": 3} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.passOnBothSides()
				w.powerCut(w.layout.Relays()[place])
				w.after(10*time.Second, func() { w.apart = nil })
				w.expect(t, time.Minute, slices.Concat(wholeMeeting("among"), wholeMeeting("beyond"))...)
			})
		})
	}
}

func TestASenderBeyondALongCutIsReportedThoughTheRestHaveEndedItsMeeting(t *testing.T) {
	play := func(t *testing.T, cutFor time.Duration) {
		inWorld(t, func(t *testing.T, w *world) {
			w.after(5*time.Second, w.meet("hall", "west-1", 0))
			w.after(5*time.Second+time.Second/2, func() { w.apart = []string{"west-1"} })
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
	t.Run("45 s", func(t *testing.T) { play(t, 45*time.Second) })
}

func TestAReporterThatIsCutOffBeforeItHasCopiedAnEventLosesNoMeeting(t *testing.T) {
	want := slices.Concat(wholeMeeting("before"), wholeMeeting("beyond"), wholeMeeting("among"))
	for _, streamsCut := range []bool{true, false} {
		inWorld(t, func(t *testing.T, w *world) {
			first := w.host("east-1")
			w.after(5*time.Second, w.meet("before", "east-2", 1))
			w.after(4*time.Second, w.leave("before"))
			w.after(10*time.Second+time.Second/2, w.meet("beyond", "east-1", 2))
			first.streamsCut = streamsCut
			for b, step := first.node.outbox, first.node.outbox.Step; len(b.Queue) == 0 && (b.Step == step || !streamsCut); {
				w.run(time.Millisecond)
			}
			w.apart, first.streamsCut = []string{"east-1"}, false
			w.after(4*time.Second, w.leave("beyond"))
			w.after(10*time.Second, w.meet("among", "east-2", 3))
			w.after(4*time.Second, w.leave("among"))
			w.after(10*time.Second, func() { w.apart = nil })
			w.expect(t, time.Minute, want...)
		})
	}
}

func TestAnEndThatRestsOnSilenceSaysSo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "west-1", 1))
		w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
		w.after(time.Minute, w.meet("other", "east-2", 2))
		w.after(5*time.Second, w.leave("other"))
		w.after(time.Minute, func() { w.apart = nil })
		w.after(time.Minute, w.leave("room"))
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("room"), wholeMeeting("other"), wholeMeeting("room"))...)
		if want := []bool{2: true, 3: true, 11: false}; !slices.Equal(w.presumed, want) {
			t.Errorf("presumed are %v, want %v", w.presumed, want)
		}
	})
}

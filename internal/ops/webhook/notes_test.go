package webhook

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestMeetingsOfOneNameStayApartWhileEventsWait(t *testing.T) {
	whole := []string{"meeting.started room", "source.started room", "source.ended room", "meeting.ended room"}
	for name, test := range map[string]struct {
		apart []string // while the first meeting begins
		stays bool     // its sender does, beyond the cut
		want  []string
	}{
		"a book in reach has the first": {want: slices.Repeat(whole, 3)},
		"no book in reach has it":       {apart: []string{"east-3"}, want: slices.Repeat(whole, 3)},
		"it goes on beyond the cut":     {stays: true, want: slices.Concat(whole[:2], whole[1:3], whole[1:3])},
	} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
				meet := func(home string, id protocol.SourceID) func() {
					return func() { w.homes["room"], w.senders = home, map[string]protocol.SourceID{"room": id} }
				}
				leave := func() { delete(w.homes, "room") }
				w.after(5*time.Second, func() { w.apart = test.apart })
				w.after(5*time.Second, meet("east-1", 1))
				w.after(5*time.Second+pollEvery/2, func() { w.apart = []string{"east-1"}; leave() })
				w.restart(w.layout.Relays()[1])
				for id := range protocol.SourceID(2) {
					w.after(10*time.Second, meet("east-3", 2+id))
					w.after(4*time.Second, leave)
				}
				w.expect(t, 10*time.Second, whole[:2]...)
				if test.stays {
					w.after(0, meet("east-1", 1))
				}
				w.after(0, func() { w.apart = nil })
				w.expect(t, time.Minute, test.want...)
			})
		})
	}
}

// Their relay is in reach throughout, so no rule for one that is not applies.
func TestMeetingsOfOneNameStayApartAtAChangeOfReporter(t *testing.T) {
	for name, waits := range map[string]bool{"at once": false, "after a short wait": true} {
		t.Run(name, func(t *testing.T) {
			known.Bug(t, "bug-a-new-reporter-merges-meetings", "the receiver has", func(t *testing.T) {
				inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
					w.after(5*time.Second, func() { w.homes["room"], w.senders = "east-3", map[string]protocol.SourceID{"room": 1} })
					w.after(5*time.Second+pollEvery/2, func() { w.apart = []string{"east-1"}; clear(w.homes) })
					if waits {
						w.restart(w.layout.Relays()[1])
					}
					w.after(15*time.Second, func() { w.homes["room"], w.senders["room"] = "east-3", 2 })
					w.after(4*time.Second, func() { w.apart = nil })
					w.after(10*time.Second, func() { clear(w.homes) })
					w.expect(t, time.Minute, slices.Repeat([]string{"meeting.started room", "source.started room", "source.ended room", "meeting.ended room"}, 2)...)
				})
			})
		})
	}
}

// So a new reporter cannot end it by where the last one saw it.
func TestASenderThatMovesWhileNobodyReportsMakesNoEvent(t *testing.T) {
	inWorldOf(t, 5, 0, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.homes["room"], w.senders = "east-3", map[string]protocol.SourceID{"room": 1} })
		w.after(5*time.Second, func() { w.unlinked, w.homes["room"] = func(a, b string) bool { return a != b }, "east-1" })
		w.after(5*time.Second, func() { w.unlinked, w.apart = nil, []string{"east-1"} })
		w.after(8*time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, "meeting.started room", "source.started room")
	})
}

// The reporter's last look waits for relays that have just been cut off, and those begin their notes meanwhile.
func TestAMeetingThatBeginsDuringTheReportersLastLookIsReported(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(10*time.Second+pollEvery/2, func() {
			w.lookTakes = map[string]time.Duration{"east-1": 3 * pollEvery / 2}
			w.meet("near", "east-2", 1)()
		})
		w.after(pollEvery/2+50*time.Millisecond, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
		w.restart(w.layout.Relays()[6])
		w.after(0, w.meet("beyond", "west-1", 2))
		w.after(5*time.Second, w.leave("beyond"))
		w.after(12*time.Second, func() { w.apart, w.lookTakes = nil, nil })
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("near")[:2], wholeMeeting("beyond"))...)
	})
}

package reporter

import (
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestMeetingsOfOneNameStayApartWhileEventsWait(t *testing.T) {
	whole := []string{"meeting.started room", "source.started room", "source.ended room", "meeting.ended room"}
	for name, test := range map[string]struct {
		apart []string // while the first meeting begins
		stays bool     // its sender does, beyond the cut
		want  []string
	}{
		"an outbox in reach has the first": {want: slices.Repeat(whole, 3)},
		"no outbox in reach has it":        {apart: []string{"east-3"}, want: slices.Repeat(whole, 3)},
		"it goes on beyond the cut":        {stays: true, want: slices.Concat(whole[:2], whole[1:3], whole[1:3])},
	} {
		t.Run(name, func(t *testing.T) {
			inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
				w.after(5*time.Second, func() { w.apart = test.apart })
				w.after(unreachedFor, w.meet("room/first", "east-1", 1))
				w.after(5*time.Second+time.Second/2, func() { w.apart = []string{"east-1"} })
				if !test.stays {
					w.after(0, w.leave("room/first"))
				}
				w.restart(w.layout.Relays()[1])
				for id := range protocol.SourceID(2) {
					w.after(10*time.Second, w.meet("room", "east-3", 2+id))
					w.after(4*time.Second, w.leave("room"))
				}
				w.expect(t, 10*time.Second, whole[:2]...)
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
			inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
				w.after(5*time.Second, func() { w.homes["room"], w.senders = "east-3", map[string]protocol.SourceID{"room": 1} })
				w.after(5*time.Second+time.Second/2, func() { w.apart = []string{"east-1"}; clear(w.homes) })
				if waits {
					w.restart(w.layout.Relays()[1])
				}
				w.after(15*time.Second, func() { w.homes["room"], w.senders["room"] = "east-3", 2 })
				w.after(4*time.Second, func() { w.apart = nil })
				w.after(10*time.Second, func() { clear(w.homes) })
				w.expect(t, time.Minute, slices.Repeat([]string{"meeting.started room", "source.started room", "source.ended room", "meeting.ended room"}, 2)...)
			})
		})
	}
}

func TestASenderThatMovesWhileNobodyReportsMakesNoEvent(t *testing.T) {
	inWorldOf(t, 5, 0, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.homes["room"], w.senders = "east-3", map[string]protocol.SourceID{"room": 1} })
		w.after(5*time.Second, func() { w.unlinked, w.homes["room"] = func(a, b string) bool { return a != b }, "east-1" })
		w.after(5*time.Second, func() { w.unlinked, w.apart = nil, []string{"east-1"} })
		w.after(8*time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, "meeting.started room", "source.started room")
	})
}

package reporter

import (
	"testing"
	"time"
)

// atEachChangeOfReporter cuts west-1 off with a meeting, has a sender join that name among the rest after a gap, and then changes the reporter.
func atEachChangeOfReporter(t *testing.T, gap time.Duration, want ...string) {
	nothing := func(*world) {}
	for name, fault := range map[string][2]func(*world){
		"it restarts":   {nothing, func(w *world) { w.powerCut(w.host("east-1").Relay) }},
		"it is emptied": {nothing, func(w *world) { w.restart(w.host("east-1").Relay) }},
		"it is cut off": {nothing, func(w *world) { w.apart = append(w.apart, "east-1") }},
		"all restart":   {nothing, func(w *world) { w.powerCut(w.layout.Relays()...) }},
		"there is none": {func(w *world) { w.unlinked = func(a, b string) bool { return a != b } }, func(w *world) { w.unlinked = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.after(5*time.Second, w.meet("room/first", "west-1", 0))
				w.after(time.Minute, func() { w.apart = []string{"west-1"}; fault[0](w) })
				w.after(time.Second, w.leave("room/first"))
				w.after(gap, w.meet("room/second", "east-2", 1))
				w.after(2*time.Second, func() { fault[1](w) })
				w.after(3*unreachedFor, func() { w.apart = nil })
				w.expect(t, 10*time.Second, want...)
			})
		})
	}
}

func TestMeetingsOfOneNameStayApartThoughTheReporterChangesInALongCut(t *testing.T) {
	atEachChangeOfReporter(t, 10*time.Second, "meeting.started room", "meeting.ended room", "meeting.started room", "source.started room")
}

func TestAFailoverMakesNoEventThoughTheReporterChangesInALongCut(t *testing.T) {
	atEachChangeOfReporter(t, 3*time.Second, "meeting.started room", "source.started room")
}

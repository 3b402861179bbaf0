package reporter

import (
	"io"
	"slices"
	"strconv"
	"testing"
	"time"
)

var refused = Outcome{Err: io.ErrUnexpectedEOF}

func TestEventsOutlastALongOutageOfTheReceiverInOrder(t *testing.T) {
	inWorldOf(t, 1, 0, func(t *testing.T, w *world) {
		w.refusing = true
		for _, name := range []string{"first", "second"} {
			w.after(time.Minute, w.meet(name, "east-1", 1))
			w.after(time.Minute, w.leave(name))
		}
		w.after(3*time.Hour, func() { w.refusing = false })
		w.expect(t, longestWait+time.Second, slices.Concat(wholeMeeting("first"), wholeMeeting("second"))...)
	})
}

func TestAnEventThatIsAlwaysRefusedHoldsUpOnlyItsMeeting(t *testing.T) {
	inWorldOf(t, 1, 0, func(t *testing.T, w *world) {
		w.unwanted = []string{"odd", "odder"}
		for _, name := range []string{"odd", "odder", "plain"} {
			w.after(time.Minute, w.meet(name, "east-1", 1))
			w.after(time.Minute, w.leave(name))
		}
		w.expect(t, stuckAfter, wholeMeeting("plain")...)
		w.unwanted = nil
		w.expect(t, time.Minute, slices.Concat(wholeMeeting("plain"), wholeMeeting("odd"), wholeMeeting("odder"))...)
		if waiting := len(w.host("east-1").node.outbox.Queue); waiting > 0 {
			t.Error(waiting, "events still wait")
		}
	})
}

func TestManyRefusedMeetingsDelayNoOther(t *testing.T) {
	inWorldOf(t, 1, 0, func(t *testing.T, w *world) {
		for i := range 100 {
			w.unwanted = append(w.unwanted, strconv.Itoa(i))
			w.after(time.Second, w.meet(w.unwanted[i], "east-1", 0))
		}
		w.after(stuckAfter, w.meet("plain", "east-1", 0))
		w.expect(t, 2*time.Second, "meeting.started plain")
	})
}

func TestAReceiverThatAsksForTimeGetsItAndLosesNothing(t *testing.T) {
	for asks, tries := range map[time.Duration]int{45 * time.Second: 27, 2 * time.Minute: 10, 24 * time.Hour: 1} {
		inWorldOf(t, 1, 0, func(t *testing.T, w *world) {
			w.after(0, func() { w.answer, w.homes["room"] = Outcome{Err: refused.Err, RetryAfter: asks}, "east-1" })
			if w.run(20 * time.Minute); w.posts != tries {
				t.Errorf("it asks for %v, and has had %d tries in 20 minutes", asks, w.posts)
			}
			w.answer = Outcome{}
			w.expect(t, min(asks, time.Hour), "meeting.started room")
		})
	}
}

func TestAReceiverThatIsGoneIsLeftAloneAndItsEventsAreKept(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.answer = Outcome{Err: refused.Err, Gone: true}
		w.after(0, w.meet("room", "east-2", 1))
		w.after(time.Minute, w.leave("room"))
		if w.run(20 * time.Minute); w.posts != 1 {
			t.Error("it has had", w.posts, "tries")
		}
		if other := w.host("east-1").node.NewCourier(); other.Due(w.now) {
			t.Error("the relay would still post visits and recordings")
		}
		w.answer = Outcome{}
		w.powerCut(w.layout.Relays()[0])
		w.expect(t, 5*time.Second, wholeMeeting("room")...)
	})
}

package reporter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/receiver"
	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

func TestMeetingsOfOneNameStayApartThoughTheFirstEndedBeyondAShortCut(t *testing.T) {
	inEachMinority(t, func(t *testing.T, w *world, home string, cut, heal func()) {
		w.after(5*time.Second, w.meet("room", home, 0))
		w.after(5*time.Second, cut)
		w.after(time.Second, w.leave("room"))
		w.after(10*time.Second, w.meet("room", "west-4", 1))
		w.after(5*time.Second, heal)
		w.expect(t, 10*time.Second, "meeting.started room", "meeting.ended room", "meeting.started room", "source.started room")
	})
}

// The reporter knows nothing of the far sender until the heal.
func TestAMeetingThatACutDividesIsOne(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{9 * time.Second, unreachedFor - 3*time.Second} {
		inEachMinority(t, func(t *testing.T, w *world, home string, cut, heal func()) {
			w.after(5*time.Second, w.meet("room/near", "west-4", 1))
			w.after(2*time.Second, cut)
			w.after(time.Second, w.meet("room/far", home, 2))
			w.after(time.Second/2, w.leave("room/near"))
			w.after(lasts-3*time.Second/2, heal)
			w.after(5*time.Second, w.leave("room/far"))
			w.expect(t, time.Minute, "meeting.started room", "source.started room", "source.started room", "source.ended room", "source.ended room", "meeting.ended room")
		})
	}
}

func TestAStartIsDatedByAFirstStayBeyondACut(t *testing.T) {
	inEachMinority(t, func(t *testing.T, w *world, home string, cut, heal func()) {
		w.after(5*time.Second, cut)
		w.after(time.Second, w.meet("room", home, 1))
		began := w.host(home).date(w.now)
		w.after(4*time.Second, w.meet("room", "west-4", 1))
		w.after(10*time.Second, heal)
		w.expect(t, 10*time.Second, wholeMeeting("room")[:2]...)
		for subject, runs := range w.receiver.Runs {
			if !runs[0].From.Equal(began) {
				t.Error(subject, "is dated", runs[0].From.Sub(began), "late")
			}
		}
	})
}

func TestShortCutsChangeNoRunAndNoDate(t *testing.T) {
	t.Parallel()
	for run := range *randomRuns {
		inWorldOf(t, 2, 3, func(t *testing.T, w *world) {
			relays, want := w.layout.Relays(), map[receiver.Subject][]receiver.Run{}
			some := func() string { return relays[w.random.IntN(len(relays))].Name }
			w.run(5 * time.Second)
			for step := range protocol.SourceID(60) {
				switch step % 6 {
				case 0:
					w.apart = []string{some(), some(), some()}[:1+w.random.IntN(3)]
				case 3:
					w.apart = nil
				}
				room, home := receiver.Subject{Meeting: fmt.Sprint("room", w.random.IntN(2))}, w.host(some())
				w.after(time.Duration(500+w.random.IntN(3000))*time.Millisecond, w.meet(room.Meeting, home.Name, 1+step))
				stay := receiver.Run{From: home.date(w.now).UTC()}
				w.after(time.Duration(1500+w.random.IntN(3000))*time.Millisecond, w.leave(room.Meeting))
				stay.Until = home.date(w.now).UTC()
				want[receiver.Subject{Meeting: room.Meeting, Source: 1 + step}] = []receiver.Run{stay}
				if runs := want[room]; len(runs) > 0 && stay.From.Sub(runs[len(runs)-1].Until) <= facts.EmptyFor {
					runs[len(runs)-1].Until = stay.Until
				} else {
					want[room] = append(runs, stay)
				}
			}
			w.run(time.Minute)
			for subject, runs := range want {
				if has := w.receiver.Runs[subject]; !slices.Equal(has, runs) {
					t.Fatalf("run %d: %v has the runs\n%v, want\n%v", run, subject, has, runs)
				}
			}
		})
	}
}

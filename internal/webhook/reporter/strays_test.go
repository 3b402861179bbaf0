package reporter

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/receiver"
	"trunkline/protocol"
)

// expectEach wants each of some meetings to have been reported whole and once, and no relay's disk to name one.
func (w *world) expectEach(t *testing.T, names ...string) {
	t.Helper()
	w.run(2 * time.Minute)
	for _, name := range names {
		got := slices.DeleteFunc(slices.Clone(w.story), func(line string) bool { return !strings.HasSuffix(line, " "+name) })
		if !slices.Equal(got, wholeMeeting(name)) {
			t.Errorf("of %s the receiver has %q", name, got)
		}
		for _, h := range w.hosts {
			if bytes.Contains(bytes.Join(h.outbox, nil), []byte(name)) {
				t.Errorf("the disk of %s still names %s", h.Name, name)
			}
		}
	}
}

func (w *world) hold(name, home string) {
	w.after(time.Second, w.meet(name, home, 1))
	w.after(4*time.Second, w.leave(name))
}

func TestBothSidesOfARecoverKeepTheirWaitingEvents(t *testing.T) {
	for crashAt := time.Duration(0); crashAt < 4*time.Second; crashAt += 200 * time.Millisecond {
		t.Run(fmt.Sprint(crashAt), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.after(5*time.Second, w.meet("begun", "west-2", 2))
				w.after(5*time.Second, func() { w.refusing = true })
				w.hold("earlier", "east-1")
				w.after(0, w.leave("begun"))
				w.after(10*time.Second, func() { w.apart, w.recovered = []string{"east-1", "east-2", "east-3"}, true })
				w.hold("eastern", "east-2")
				w.hold("western", "west-2")
				w.after(time.Minute, func() { w.apart, w.recovered = nil, false })
				if crashAt > 0 {
					w.after(crashAt, func() { w.powerCut(w.layout.Relays()...) })
				}
				w.after(10*time.Second, func() { w.refusing = false })
				w.expectEach(t, "begun", "earlier", "eastern", "western")
			})
		})
	}
}

func TestAMeetingThatOutlastsARecoverIsReportedOnce(t *testing.T) {
	for _, refusing := range []bool{false, true} {
		for _, more := range []time.Duration{0, time.Minute} {
			inWorld(t, func(t *testing.T, w *world) {
				w.after(10*time.Second, func() { w.apart, w.recovered, w.refusing = []string{"east-1", "east-2", "east-3"}, true, refusing })
				w.after(time.Second, w.meet("eastern", "east-2", 1))
				w.after(time.Minute, func() { w.apart, w.recovered, w.refusing = nil, false, false })
				w.after(more, w.leave("eastern"))
				w.expectEach(t, "eastern")
			})
		}
	}
}

func TestAnOutboxFromAfterTheBackupErasesNoEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run(10 * time.Second)
		backups, late := map[*host][2][][]byte{}, w.host("west-4")
		for _, h := range w.hosts {
			backups[h] = [2][][]byte{h.outbox, h.streams}
		}
		for range 3 {
			w.powerCut(w.layout.Relays()...)
			w.run(10 * time.Second)
		}
		delete(backups, late)
		for h, backup := range backups {
			h.node, h.outbox, h.streams = nil, backup[0], backup[1]
		}
		w.after(time.Second, func() { w.apart = []string{late.Name} })
		w.powerCut(w.layout.Relays()...)
		w.after(time.Minute, w.meet("begun", "east-2", 2))
		w.after(5*time.Second, func() { w.refusing = true })
		w.after(0, w.leave("begun"))
		w.hold("restored", "east-1")
		w.after(10*time.Second, func() { w.apart = nil })
		w.after(10*time.Second, func() { w.refusing = false })
		w.expectEach(t, "begun", "restored")
	})
}

// Meetings begin and end at any time around a recover and its heal, and the receiver goes down.
func TestNoMeetingOfARecoveredSideIsLost(t *testing.T) {
	for range 10 {
		inWorld(t, func(t *testing.T, w *world) {
			upTo := func(limit time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(limit))) }
			at := func(wait time.Duration, change func()) { w.agenda.Add(w.now.Add(wait), func() { w.after(0, change) }) }
			w.after(10*time.Second, func() { w.apart, w.recovered = []string{"east-1", "east-2", "east-3"}, true })
			var names []string
			relays := w.layout.Relays()
			for i := range 12 {
				name, from := fmt.Sprintf("room-%02d", i), time.Second+upTo(70*time.Second)
				names = append(names, name)
				at(from, w.meet(name, relays[i%len(relays)].Name, 1))
				at(from+time.Second+upTo(20*time.Second), w.leave(name))
			}
			at(upTo(80*time.Second), func() { w.refusing = true })
			at(time.Minute, func() { w.apart, w.recovered = nil, false })
			w.after(100*time.Second, func() { w.refusing = false })
			w.expectEach(t, names...)
		})
	}
}

// Four relays in the west keep a majority and an outbox of their own. Three do not.
func TestAMeetingThatWasPresumedEndedInARecoverStartsAgain(t *testing.T) {
	for _, west := range []int{3, 4} {
		for _, homes := range [][]string{{"west-2"}, {"east-2"}, {"west-2", "east-2"}} {
			for _, restarts := range []string{"east-1", "west-1"} { // so that its side has the higher ballot
				for _, refusing := range []bool{false, true} {
					t.Run(fmt.Sprint(west, homes, restarts, refusing), func(t *testing.T) {
						inWorldOf(t, 3, west, func(t *testing.T, w *world) { w.meetThroughARecover(t, homes, restarts, refusing) })
					})
				}
			}
		}
	}
}

func (w *world) meetThroughARecover(t *testing.T, homes []string, restarts string, refusing bool) {
	expectRunning := func(want bool) {
		t.Helper()
		w.run(2 * time.Minute)
		for source := range protocol.SourceID(len(homes) + 1) {
			if runs := w.receiver.Running(receiver.Subject{Meeting: "room", Source: source}) != nil; runs != want {
				t.Fatalf("that source %d runs is %t, and the receiver has %q", source, want, w.story)
			}
		}
	}
	for i, home := range homes {
		w.after(5*time.Second, w.meet("room/"+home, home, protocol.SourceID(i+1)))
	}
	w.after(5*time.Second, func() { w.apart, w.recovered, w.refusing = []string{"east-1", "east-2", "east-3"}, true, refusing })
	for range 3 {
		w.run(time.Minute)
		w.powerCut(w.host(restarts).Relay)
	}
	w.after(time.Minute, func() { w.apart, w.recovered = nil, false })
	w.after(10*time.Second, func() { w.refusing = false })
	expectRunning(true)
	w.after(0, func() { clear(w.homes) })
	expectRunning(false)
	if w.presumed[len(w.presumed)-1] {
		t.Error("its real end is presumed")
	}
}

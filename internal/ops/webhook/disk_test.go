package webhook

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/disklog"
)

// powerCut restarts relays together, with their disks.
func (w *world) powerCut(relays ...cluster.Relay) {
	for _, relay := range relays {
		w.reporter(relay.ID).Close()
	}
	for _, relay := range relays {
		w.start(relay)
	}
}

func TestEventsOutliveARestartOfEveryRelay(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["long"], w.homes["cut short"] = "west-2", "west-2" })
		w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-2" })
		w.after(5*time.Second, func() { delete(w.homes, "waiting") })
		w.after(10*time.Second, func() { w.apart = []string{"east-1", "east-2", "west-1"} })
		w.powerCut(w.layout.Relays()...)
		w.after(0, func() { w.refusing = false; delete(w.homes, "cut short") })
		w.after(2*unreachedFor, func() { w.apart = nil; clear(w.homes) })
		w.expect(t, 15*time.Second, "meeting.started cut short", "meeting.started long", "meeting.started waiting",
			"meeting.ended waiting", "meeting.ended cut short", "meeting.ended long")
		if saved, err := os.ReadFile(filepath.Join(w.dir, "west-2", logPath)); err != nil || bytes.Contains(saved, []byte("long")) {
			t.Errorf("with no meeting left, the disk has %q: %v", saved, err)
		}
	})
}

func TestARelayThatRestartsBetweenTwoCutsHandsTheBookOn(t *testing.T) {
	restartBetweenCuts(t, func(w *world, relay cluster.Relay) { w.powerCut(relay) })
}

func TestARelayThatLosesItsDiskBetweenTwoCutsRepeatsNoEvent(t *testing.T) {
	restartBetweenCuts(t, (*world).restart)
}

// restartBetweenCuts restarts the only relay that is in both majorities.
func restartBetweenCuts(t *testing.T, restart func(*world, cluster.Relay)) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.apart = []string{"west-2", "west-3", "west-4"} })
		w.after(5*time.Second, func() { w.homes["brief"] = "west-1" })
		w.after(5*time.Second, func() { w.homes["long"] = "west-1"; delete(w.homes, "brief") })
		w.after(10*time.Second, func() { w.apart = []string{"east-1", "east-2", "east-3"} })
		restart(w, w.layout.Regions[1].Relays[0])
		w.expect(t, 2*unreachedFor, "meeting.started brief", "meeting.started long", "meeting.ended brief")
	})
}

func TestEventsComeThoughNoDiskWorks(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		if err := os.RemoveAll(w.dir); err != nil {
			t.Fatal(err)
		}
		w.after(0, func() { w.homes["long"] = "west-2" })
		w.expect(t, 5*time.Second, "meeting.started long")
	})
}

func TestTheFirstFormatOfTheBookOpens(t *testing.T) {
	dir := t.TempDir()
	log, _, err := disklog.Open(filepath.Join(dir, logPath))
	if err != nil {
		t.Fatal(err)
	}
	const source = `{"id":7,"kind":"camera","participant":"ada","name":"Ada"}`
	const started = `{"id":"b","type":"source.started","timestamp":"2027-01-04T17:00:02Z","meeting":"m","source":` + source + `}`
	for i, frame := range []string{
		`{"version":1,"update":{"whole":{"version":1,"last":"a","meetings":{"m":{"sources":{}}},"queue":[]}}}`,
		`{"version":2,"update":{"after":"a","events":[` + started + `],"waiting":1}}`,
	} {
		if err := log.Save([]byte(frame), i == 0); err != nil {
			t.Fatal(err)
		}
	}
	_ = log.Close()
	var d disk
	b := newBook("")
	d.open(dir, b, slog.Default())
	defer d.close()
	if want := `[{"version":2,"last":"b"},[` + started + `],{"m":{"sources":{"7":` + source + `}}}]`; said(b) != want {
		t.Errorf("it says\n%s, want\n%s", said(b), want)
	}
}

func TestAnOldBookThatComesBackReplacesNoLaterOne(t *testing.T) {
	inWorldOf(t, 2, 1, func(t *testing.T, w *world) {
		for range 50 { // so the old book has had many ballots
			w.after(2*time.Second, func() { w.apart = []string{"west-1"} })
			w.after(2*time.Second, func() { w.apart = nil })
		}
		w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
		for _, relay := range w.layout.Regions[0].Relays {
			w.reporter(relay.ID).Close()
		}
		time.Sleep(5 * time.Second) // for what is under way
		for _, relay := range w.layout.Regions[0].Relays {
			w.restart(relay)
		}
		w.after(unreachedFor+5*time.Second, func() { w.homes["running"] = "east-2" })
		w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "east-2" })
		w.after(5*time.Second, func() { delete(w.homes, "waiting") })
		w.after(10*time.Second, func() { w.apart = nil })
		w.after(5*time.Second, func() { w.refusing = false })
		w.expect(t, time.Minute, "meeting.started running", "meeting.started waiting", "meeting.ended waiting")
	})
}

package visits

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// A relay that was paused notes a freeze as it wakes. Its client has been playing on another for most of that time.
func TestAPausedRelayAddsNoFreezeThatItsClientDidNotHave(t *testing.T) {
	const moving, paused = 500 * time.Millisecond, 10 * time.Second
	records := play(t, func(w *world) {
		a := w.stay("a", "")
		w.cut.Store(uint32(cluster.IDOf("a")))
		time.Sleep(moving)
		b := w.arrive("b", "a")
		b.Connected()
		time.Sleep(paused - moving)
		a.Troubled([]inspect.Trouble{{Symptom: inspect.Symptom{Frozen: true, Stage: true, Reason: protocol.SourceUnreachable}, For: paused}})
		a.Closed("", true)
		w.cut.Store(0)
		time.Sleep(10 * time.Second)
		b.Closed("", false)
	})
	if len(records) != 1 || records[0].Frozen > (moving+500*time.Millisecond).Seconds() {
		t.Errorf("its picture stood for %v, and the record says %s", moving, story(records))
	}
}

func TestAStayEndsWhenItsClientWasLastHeard(t *testing.T) {
	unheard := inspect.Trouble{Symptom: inspect.Symptom{Reason: inspect.Unheard}, For: 2 * time.Second}
	low := inspect.Trouble{Symptom: inspect.Symptom{Reason: protocol.LastMileCongested}}
	for want, then := range map[string]func(*world, inspect.Diary){
		"| 8s, 0 frozen, 0 low: a timed_out":                                     func(_ *world, a inspect.Diary) { a.Closed(protocol.TimedOut, true) },
		"| 8s, 0 frozen, 0 low: a left":                                          func(_ *world, a inspect.Diary) { a.Closed("", false) },
		"| 25s, 7 frozen, 0 low: a moved b left, freeze last_mile_silent 8s-15s": func(w *world, _ inspect.Diary) { w.stay("b", "a").Closed("", false) },
		"| 15s, 0 frozen, 5 low: a disconnected, downgrade last_mile_congested 10s-15s": func(_ *world, a inspect.Diary) {
			a.Troubled(nil)
			a.Closed("", true)
		},
	} {
		records := play(t, func(w *world) {
			a := w.stay("a", "")
			a.Troubled([]inspect.Trouble{low, unheard})
			time.Sleep(5 * time.Second)
			then(w, a)
		})
		if got := story(records); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestTheRecordsOfAVisitThroughARestartDoNotOverlap(t *testing.T) {
	dir := t.TempDir()
	records := play(t, func(w *world) {
		w.restartA(dir)
		previous := ""
		for range 2 {
			w.stay("a", previous).Closed(protocol.Draining, true)
			w.restartA(dir)
			time.Sleep(2*time.Second - parting)
			previous = "a"
		}
		w.stay("a", "a").Closed(protocol.Superseded, true)
		w.stay("a", "a").Closed("", false)
	})
	const want = "| 10s, 0 frozen, 0 low: a draining| 12s, 2 frozen, 0 low: a draining, freeze reconnecting 0s-2s" +
		"| 22s, 2 frozen, 0 low: a moved a left, freeze reconnecting 0s-2s"
	if got := story(records); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAResumeOfASessionThatHasExpiredLeavesNoSecondRecord(t *testing.T) {
	records := play(t, func(w *world) {
		w.stay("a", "").Closed(protocol.TimedOut, true)
		time.Sleep(10 * time.Minute)
		b := w.arrive("b", "a")
		b.Connected()
		time.Sleep(50 * time.Millisecond)
		b.TooLate()
		b.Closed(protocol.Ended, false)
	})
	if got, want := story(records), "| 10s, 0 frozen, 0 low: a timed_out"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestARestartBeforeAClientIsBackRepeatsNoPartOfItsVisit(t *testing.T) {
	dir := t.TempDir()
	records := play(t, func(w *world) {
		w.restartA(dir)
		w.stay("a", "").Closed(protocol.Draining, true)
		w.restartA(dir)
		w.restartA(dir)
		time.Sleep(2*time.Second - parting)
		w.stay("a", "a").Closed("", false)
	})
	const want = "| 10s, 0 frozen, 0 low: a draining| 12s, 2 frozen, 0 low: a left, freeze reconnecting 0s-2s"
	if got := story(records); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestARelayThatIsTakenOutOfTheFileKeepsItsNameInARecord(t *testing.T) {
	records := play(t, func(w *world) {
		diary := w.stay("b", "a")
		w.layout.Store(&cluster.Layout{})
		diary.Closed("", false)
	})
	if got := records[0].Stays[0]; got.Relay != "a" || got.End != Unreported {
		t.Errorf("the first stay is %+v", got)
	}
}

func TestACrashAfterARestartRepeatsNoPartOfAVisit(t *testing.T) {
	dir := t.TempDir()
	records := play(t, func(w *world) {
		w.restartA(dir)
		w.stay("a", "").Closed(protocol.Draining, true)
		w.restartA(dir)
		crashed := w.stay("b", "a").(*visit)
		crashed.tracker.mu.Lock()
		crashed.tracker.forget(crashed)
		crashed.tracker.mu.Unlock()
		w.stay("c", "b").Closed("", false)
	})
	const want = "| 10s, 0 frozen, 0 low: a draining| 20.5s, 0 frozen, 0 low: b unreported c left"
	if got := story(records); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// A crash leaves the data directory as it is at that moment.
func TestWrittenPartsAreOnDiskUntilTheyAreClaimed(t *testing.T) {
	dir := t.TempDir()
	play(t, func(w *world) {
		onDisk := func() int { return len(w.trackers[cluster.IDOf("a")].readWritten()) }
		w.restartA(dir)
		for _, claimed := range []bool{true, false} {
			w.stay("a", "").Closed(protocol.Draining, true)
			w.restartA(dir)
			if time.Sleep(10 * time.Second); onDisk() != 1 {
				t.Error("a crash before the client is back would repeat its part")
			}
			if claimed {
				w.stay("b", "a").Closed("", false)
			} else {
				time.Sleep(5 * time.Minute)
			}
			if onDisk() != 0 {
				t.Errorf("claimed %t: the end is still on disk", claimed)
			}
		}
	})
}

func TestASilenceIsNotTheClientsFaultIfItsRelayWasCutOff(t *testing.T) {
	records := play(t, func(w *world) {
		a := w.stay("a", "")
		a.Troubled([]inspect.Trouble{{Symptom: inspect.Symptom{Reason: inspect.Unheard}, For: 2 * time.Second}})
		w.cut.Store(uint32(cluster.IDOf("a")))
		time.Sleep(5 * time.Second)
		b := w.stay("b", "a")
		w.cut.Store(0)
		time.Sleep(5 * time.Second)
		b.Closed("", false)
	})
	if got, want := story(records), "| 30s, 7 frozen, 0 low: a moved b left, freeze reconnecting 8s-15s"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestTheWaitForAFirstMediaIsNoReconnection(t *testing.T) {
	records := play(t, func(w *world) {
		a := w.arrive("a", "")
		time.Sleep(time.Second)
		a.Closed("", true)
		time.Sleep(7 * time.Second)
		w.stay("b", "a").Closed("", false)
	})
	if got, want := story(records), "| 18s, 8 frozen, 0 low: a disconnected b left, freeze connecting 0s-8s"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

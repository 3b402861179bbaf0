package ledger

import (
	"testing"
	"time"
)

func TestAnEndingLastsWhileItsNameIsInUse(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.wait(2 * time.Second)
	generation := uint64(w.mustWrite(w.relays[0], Write{Question: Question{Meeting: "quarterly"}, Yes: true}))
	w.mustWrite(w.relays[0], Write{Question: Question{Meeting: "once"}, Yes: true})
	after := func(days int, meeting string, want uint64) {
		t.Helper()
		w.passDays(days)
		for _, r := range w.relays {
			if got := r.node.Generation(meeting); got != want {
				t.Fatalf("%s has generation %d of %s, want %d", r.Name, got, meeting, want)
			}
		}
	}
	for range 2 {
		after(89, "quarterly", generation)
		w.relays[1].node.Knows(w.now, "quarterly")
		w.wait(2 * time.Second)
		after(8, "once", FirstGeneration)
		w.relays[2].disk = nil
		for _, r := range w.relays {
			w.start(r)
			w.wait(2 * time.Second)
		}
		after(23, "quarterly", generation)
		w.relays[0].node.Knows(w.now, "quarterly")
		w.wait(2 * time.Second)
	}
	after(92, "quarterly", FirstGeneration)
}

func TestAnOldDiskBringsNoIntervalBack(t *testing.T) {
	w, phase := newWorld(t, 1, 1, 4), Question{Meeting: "all-hands", Topic: Backstage}
	w.wait(2 * time.Second)
	w.mustWrite(w.relays[0], Write{Question: phase, Yes: true})
	w.relays[3].node = nil
	w.mustWrite(w.relays[0], Write{Question: phase})
	w.passDays(10)
	w.start(w.relays[3])
	for _, want := range []bool{false, true} {
		w.wait(10 * time.Second)
		for _, r := range w.relays {
			if got := r.node.Lookup(phase); (got.Yes && r.node.Present(got)) != want {
				t.Fatalf("%s has %+v", r.Name, got)
			}
		}
		w.mustWrite(w.relays[0], Write{Question: phase, Yes: true})
	}
}

func (w *world) passDays(days int) {
	for range days {
		w.now = w.now.Add(24 * time.Hour)
		w.wait(2 * time.Second)
	}
}

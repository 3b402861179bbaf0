package visits

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// pause lets time pass, of which a relay then remembers no beat.
func (w *world) pause(relay string, span time.Duration) {
	p, from := &w.trackers[cluster.IDOf(relay)].pauses, time.Now()
	time.Sleep(span)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ranAt = from
}

func TestAPauseIsAddedOnlyToAStayThatOutlastsIt(t *testing.T) {
	for after, want := range map[time.Duration]float64{0: 10, 500 * time.Millisecond: 10, 3 * time.Second: 19.1} {
		records := play(t, func(w *world) {
			a := w.stay("a", "")
			w.pause("a", 6100*time.Millisecond)
			time.Sleep(after)
			a.Closed("", false)
		})
		if len(records) != 1 || records[0].Seconds != want {
			t.Errorf("a leave that is read %v after a pause gives %s, want %v s", after, story(records), want)
		}
	}
}

func TestAPauseShortensNoStayThatIsStillOpen(t *testing.T) {
	play(t, func(w *world) {
		a := w.stay("a", "")
		w.pause("a", 6100*time.Millisecond)
		if got := w.trackers[cluster.IDOf("a")].Present(func(*Record) bool { return true })[0].Seconds; got != 16.1 {
			t.Errorf("just after the pause it has lasted %v s", got)
		}
		a.Closed("", false)
	})
}

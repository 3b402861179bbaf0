package visits

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

func (w *world) setClock(relay string, ahead time.Duration) {
	w.trackers[cluster.IDOf(relay)].wall = func() time.Time { return time.Now().Add(ahead) }
}

func TestAVisitsDurationsDoNotDependOnClocks(t *testing.T) {
	const want = "| 33s, 3 frozen, 0 low: a disconnected b left, freeze source_stalled 10s-13s"
	for _, by := range []time.Duration{-time.Hour, -4 * time.Second, 4 * time.Second, time.Hour} {
		for _, wrong := range []string{"a", "b"} {
			got := story(play(t, func(w *world) {
				a := w.stay("a", "")
				w.setClock(wrong, by)
				a.Troubled([]inspect.Trouble{{Symptom: inspect.Symptom{Frozen: true, Reason: protocol.SourceStalled}}})
				time.Sleep(3 * time.Second)
				a.Closed("", true)
				b := w.stay("b", "a")
				w.setClock(wrong, 0)
				time.Sleep(10 * time.Second)
				b.Closed("", false)
			}))
			if got != want {
				t.Errorf("with %s ahead by %v: %s", wrong, by, got)
			}
		}
	}
}

package ledger

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

func TestNoRelayAnswersWithoutAMinoritysRulingOnceACutHasHealed(t *testing.T) {
	known.Bug(t, "bug-stale-answers-at-a-heal", "answers without the mute", func(t *testing.T) {
		w := newWorld(t, 1, 1, 5)
		w.wait(10 * time.Second)
		only, other := w.relays[0], w.relays[1]
		only.cut = true
		only.node.learn(Ruling{Question: mute, Yes: true, At: only.node.Date(w.now)})
		w.wait(5 * time.Second)
		only.cut = false
		if other.node.Knows(w.now, mute.Meeting) && !other.node.Lookup(mute).Yes {
			t.Error("it answers without the mute")
		}
	})
}

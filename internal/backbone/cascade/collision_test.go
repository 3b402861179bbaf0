package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/edge/feed"
	"trunkline/internal/lab/known"
)

func TestASourceKeepsItsIDWhenAnotherSenderDrawsTheSame(t *testing.T) {
	known.Bug(t, "bug-two-sources-draw-one-id", "is listed as", func(t *testing.T) {
		w := newWorld(t, []int{3})
		w.relays["a2"].send(oneClient)
		for _, home := range []string{"a0", "a1"} {
			w.relays[home].send(oneClient, feed.Publish{Source: feed.Source{Meeting: meeting, ID: 1, Incarnation: 1, Participant: home}})
			w.run(time.Second)
		}
		if sender := w.relays["a2"].sources[1].Participant; sender != "a0" {
			t.Errorf("the source of a0 is listed as that of %q", sender)
		}
	})
}

package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAResumeSaysHowLongItsClientWasAway(t *testing.T) {
	simulate(t, "east-1 east-2 west-1", Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 1}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.run(10 * time.Second)
		w.asleep = true
		w.run(25 * time.Second)
		w.asleep = false
		w.run(100 * time.Millisecond) // it hears its home once more
		w.crash("east-1")
		w.wantHome(soon, "east-2")
		w.run(30 * time.Second)
		w.crash("east-2")
		w.wantHome(soon, "west-1")
		joins := w.take(protocol.Join)
		if len(joins) != 3 || joins[0].AwayMs != 0 || joins[1].AwayMs < 25000 || joins[1].AwayMs > 28000 || joins[2].AwayMs != 0 {
			for _, join := range joins {
				t.Errorf("a join says %d ms", join.AwayMs)
			}
		}
	})
}

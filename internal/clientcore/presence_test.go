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

func TestAnAbsenceEndsWhenItsClientIsBack(t *testing.T) {
	for name, test := range map[string]struct {
		away  time.Duration
		stays []time.Duration // on each home that crashes
	}{"on its old home": {14 * time.Second, []time.Duration{3 * time.Second}}, "on a new home": {25 * time.Second, []time.Duration{100 * time.Millisecond, 2 * time.Second}}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "east-1 east-2 west-1", Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 1}}}, func(w *world) {
				w.wantHome(soon, "east-1")
				w.run(10 * time.Second)
				w.asleep = true
				w.run(test.away)
				w.asleep = false
				homes := []string{"east-1", "east-2", "west-1"}
				for i, stay := range test.stays {
					w.run(stay)
					w.crash(homes[i])
					w.wantHome(soon, homes[i+1])
				}
				if joins := w.take(protocol.Join); joins[len(joins)-1].AwayMs != 0 {
					t.Errorf("the last join says %d ms", joins[len(joins)-1].AwayMs)
				}
			})
		})
	}
}

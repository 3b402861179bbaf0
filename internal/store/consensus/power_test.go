package consensus

import (
	"fmt"
	"testing"
	"time"
)

// powerCuts restarts five voters again and again, in the middle of commits, and keeps one away. Up to two come back
// with old disks, of which one cannot tell.
func powerCuts(seed uint64) error {
	w := newWorld(seed, 5, 5, 0)
	w.delay = func(*relay, *relay, []byte) time.Duration { return w.within(60 * time.Millisecond) }
	for range 12 {
		w.split(w.pick(), w.pick())
		for range 5 {
			w.propose()
			w.run(w.within(200 * time.Millisecond))
		}
		order, bad := w.random.Perm(5), w.random.IntN(3)
		away := w.relays[order[4]]
		w.split(away)
		for i, place := range order {
			r := w.relays[place]
			r.kept = i >= bad || i == 0
			if i < bad {
				r.disk = r.backups[w.random.IntN(len(r.backups))]
			}
			r.start()
		}
		w.run(10 * time.Second)
		if w.leader() == nil && bad == 0 {
			return fmt.Errorf("four voters with their disks wait for relay %d", away.id)
		}
		w.propose()
		w.run(time.Second)
		w.heal()
		w.run(10 * time.Second)
	}
	return w.judge()
}

func TestFourOfFiveVotersGoOnAfterAPowerCut(t *testing.T) {
	for seed := range *seeds {
		if err := powerCuts(seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

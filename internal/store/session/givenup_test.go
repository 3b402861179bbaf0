package session

import (
	"testing"
	"time"
)

// The relay reads a second resume with the same token, whose hang-up is lost. Then a relay of the session's cell is removed.
func TestAResumeThatWasGivenUpDoesNotEndASessionThatMoves(t *testing.T) {
	for _, cut := range []time.Duration{0, 5 * time.Second} {
		for _, late := range []int{3, 4, 0} {
			for seed := range byte(8) { // bids are partly random
				r := startVirtual(t, 3, 3)
				r.random.Seed([32]byte{seed})
				first := r.relays[0].store.Create(meeting, Events{})
				must(t, r.write(first, 1))
				token := r.drop(first)
				live, _, err := r.resume(r.relays[3], token, Events{Fenced: func(err error) { t.Errorf("the live client was told: %v", err) }})
				must(t, err)
				_, err = r.relays[late].store.Resume(token, meeting, Events{}, nil)
				must(t, err)
				r.run(time.Second)
				r.relays[0].cut, r.relays[1].cut = cut > 0, cut > 0
				r.remove(r.relays[2])
				r.run(cut)
				r.relays[0].cut, r.relays[1].cut = false, false
				r.run(10 * time.Second)
				must(t, r.write(live, 2))
				if _, version, err := r.resume(r.relays[5], r.drop(live), Events{}); err != nil || version != 2 {
					t.Errorf("a resume gives view %d and error %v", version, err)
				}
			}
		}
	}
}

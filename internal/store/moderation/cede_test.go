package moderation

import (
	"testing"
	"time"
)

func TestALeaderThatCedesHandsOverToAVoterThatIsInTouch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newWorld(t, seed, 5).begin()
		heir := w.follower()
		for _, r := range w.relays {
			r.cedes = r != heir
		}
		if w.run(time.Second); w.leader() != heir {
			t.Errorf("with seed %d, the lead is not with the one voter in touch", seed)
		}
	}
}

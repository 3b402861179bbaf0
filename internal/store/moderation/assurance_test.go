package moderation

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAVoterThatMissesNothingHasEveryDecision(t *testing.T) {
	t.Parallel()
	for size := 2; size <= 3; size++ {
		var alone, doubting int
		for seed := range uint64(36) {
			w := newWorld(t, seed, size).begin()
			asked, other, mute := w.relays[seed%2], w.relays[1-seed%2], on(protocol.Mute, "bo")
			w.run(5 * time.Second)
			w.unpushed = other
			passes := int(seed / 2 % 6) // the partition comes after so many datagrams, from the request on
			w.lose = func(_, to *relay, _ []byte) bool {
				if to == other {
					passes--
				}
				return to == other && passes < 0
			}
			asked.ask(mute)
			w.partition(other)
			w.run(5 * time.Second)
			decided, _ := asked.store.Read("m", mute.Message)
			known, _ := other.store.Read("m", mute.Message)
			switch sure := other.store.decisions.MissesNothing(); {
			case sure && decided.Yes && !known.Yes:
				t.Errorf("of %d voters with seed %d, one lacks a decision", size, seed)
			case sure:
				alone++
			case decided.Yes:
				doubting++
			}
		}
		if (alone > 0) != (size == 2) || doubting == 0 {
			t.Errorf("of %d voters, %d go on alone, and %d wait after a decision", size, alone, doubting)
		}
	}
}

package quorum

import (
	"encoding/binary"
	"testing"
	"time"
)

func TestASessionThatIsAwayEndsWithMostOfItsDisks(t *testing.T) {
	w := runningWorld(t, 3)
	away := w.join(w.relays[2], "view")
	away.detach()
	w.run(time.Second)
	w.restart(w.relays[0], nil)
	w.restart(w.relays[1], nil)
	w.run(5 * time.Second)
	away.readOn(w.relays[2]).fails(ErrEnded)
}

func TestASessionStaysEndedOnceItsBitIsForgotten(t *testing.T) {
	w := runningWorld(t, 3)
	left := w.join(w.relays[0], "view")
	left.end().gives("")
	w.run(2 * Retention)
	for _, r := range w.relays {
		keys := &r.node.keys
		for i := range uint32(maxBlocks) {
			later := block{changed: 1000}
			binary.BigEndian.PutUint32(later.key[:], i*2654435761)
			keys.merge(later)
		}
		if keys.trim(); keys.has(left.holder.name) {
			t.Fatal("the bit is kept")
		}
	}
	left.readOn(w.relays[1]).fails(ErrEnded)
}

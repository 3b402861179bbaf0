package ledger

import (
	"testing"
	"time"
)

func TestHandsAreDatedAlikeThoughAClockIsWrong(t *testing.T) {
	for _, ahead := range [][4]Date{{4000, 0, 0, 0}, {0, 4000, 4000, 4000}, {0, 0, 4000, 4000}, {oneDay, 0, 0, 0}, {0, oneDay, oneDay, oneDay}} {
		w := newWorld(t, 1, 1, 4)
		for i, r := range w.relays {
			r.clockAhead = ahead[i]
		}
		w.wait(10 * time.Second)
		first := w.relays[0].node.LatestDate(w.now)
		for _, r := range w.relays {
			if date := r.node.LatestDate(w.now); max(date, first)-min(date, first) > 200 {
				t.Errorf("with clocks ahead by %v, one dates a hand %d and another %d", ahead, first, date)
			}
		}
	}
}

package fanout

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/media"
)

func TestAHistoryHoldsItsSpanAndShrinksAfterABurst(t *testing.T) {
	const first = 65_000
	random, w, at := rand.New(rand.NewPCG(7, 8)), Writer{history: history{next: first}}, now
	h := &w.history
	var all []record
	for range 300 {
		gap := time.Duration(1<<random.IntN(10)) * ms / 4
		for range 1 + random.IntN(600) {
			at = at.Add(gap)
			all = append(all, record{packet: new(media.Packet), at: at})
			h.add(&all[len(all)-1])
		}
		at = at.Add(time.Duration(random.IntN(4)/3) * 3 * time.Second)
		w.Expire(at)
		recent := 0
		for i := max(0, len(all)-2*MostHistory); i < len(all); i++ {
			got, age := h.get(uint16(first+i)), at.Sub(all[i].at)
			if got == nil && age <= HistorySpan || got != nil && *got != all[i] {
				t.Fatalf("record %d of %d, which is %v old, is %v", i, len(all), age, got)
			}
			if age <= 3*HistorySpan {
				recent++
			}
		}
		if h.get(h.next) != nil || len(h.pages) > recent/pageLen+2 || recent == 0 && len(h.pages) > 0 {
			t.Fatalf("it has %d pages for %d recent records, and %v for the next", len(h.pages), recent, h.get(h.next))
		}
	}
}

package attendance

import (
	"fmt"
	"testing"
	"time"
)

// show has hands raised over all relays in turn, 5,000 a second. It returns the most bytes that were sent in a second.
func (w *world) show(hands int) (worst int) {
	w.boards[0].Watch("m", +1)
	for who := range hands {
		w.boards[who%len(w.boards)].Add(w.now, "m", uint64(who), Attendee{Participant: handOf(who), Name: "Somebody Withaname", Raised: true})
		if who%50 == 49 {
			w.wait(10 * time.Millisecond)
		}
		if who%5000 == 4999 {
			worst, w.bytes = max(worst, w.bytes), 0
		}
	}
	return worst
}

func handOf(who int) string { return fmt.Sprintf("%06d@example.com", who) }

func TestAShowOfHandsSendsLittleMoreThanAHostLists(t *testing.T) {
	const relays, hands = 100, 10_000
	w := newWorldOf(t, relays)
	w.show(hands)
	w.wait(2 * restateInterval)
	w.bytes = 0
	if w.wait(5 * time.Second); w.bytes/5 > 60*wantedHands+100*relays {
		t.Errorf("%d bytes a second", w.bytes/5)
	}
	// However many are lowered at once, the next in the queue take their places.
	lowered := 0
	for _, upTo := range []int{0, 1, 700, 2500, hands - 150} {
		for ; lowered < upTo; lowered++ {
			w.boards[lowered%relays].Remove("m", uint64(lowered))
		}
		w.wait(2 * restateInterval)
		if w.count != hands-lowered || len(w.present[0]) != min(hands-lowered, MaxPresent) {
			t.Fatalf("%d of %d are counted, and %d listed", w.count, hands-lowered, len(w.present[0]))
		}
		for i, who := range w.present[0] {
			if who.Participant != handOf(lowered+i) {
				t.Fatalf("with %d lowered, %s is in place %d", lowered, who.Participant, i)
			}
		}
	}
}

func BenchmarkShowOf200000Hands(b *testing.B) {
	w := newWorldOf(b, 1000)
	worst := w.show(200_000)
	for b.Loop() {
		w.boards[0].Touch("m")
		w.boards[0].tend(w.now, "m", w.boards[0].meetings.Get("m"), false)
	}
	b.ReportMetric(float64(worst)*8/1e6, "Mbps/worst-s")
}

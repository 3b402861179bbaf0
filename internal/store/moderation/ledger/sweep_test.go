package ledger

import (
	"testing"
	"time"
)

// worstSecond is the most datagrams that go between regions in any of some seconds.
func (w *world) worstSecond(seconds int) (worst int) {
	for range seconds {
		w.across = 0
		w.wait(time.Second)
		worst = max(worst, w.across)
	}
	return worst
}

func TestComparingClocksAfterAColdStartLoadsTrunksLittle(t *testing.T) {
	w := newWorld(t, 1, 8, 25)
	w.within(3*time.Second, "the first start", w.allCurrent)
	if worst := w.worstSecond(10); worst > 30*len(w.relays) {
		t.Errorf("%d relays sent %d datagrams across in a second", len(w.relays), worst)
	}
	w.wait(40 * time.Second)
	for _, r := range w.relays {
		if heard := len(r.node.clocks.of); heard < len(w.relays)-3 { // a question each way may be lost
			t.Fatalf("%s has compared clocks with only %d", r.Name, heard)
		}
	}
}

func TestALargeRegionThatStartsWithWrongClocksIsSoonOutvoted(t *testing.T) {
	w := newWorld(t, 1, 8, 25)
	w.wait(3 * time.Second)
	for _, r := range w.relays[:25] {
		r.clockAhead = day
		w.start(r)
	}
	w.wait(4 * time.Second)
	for _, r := range w.relays[:25] {
		if date := r.node.Date(w.now); date > w.trueDate()+clockSlack {
			t.Fatalf("%s is %d ms ahead", r.Name, date-w.trueDate())
		}
	}
}

func TestOneRelayThatRestartsComparesClocksWithAllAtOnce(t *testing.T) {
	w := newWorld(t, 1, 8, 25)
	w.wait(45 * time.Second)
	w.loss = 0
	w.start(w.relays[3])
	if w.wait(5 * time.Second); len(w.relays[3].node.clocks.of) != len(w.relays)-1 {
		t.Errorf("it has heard %d", len(w.relays[3].node.clocks.of))
	}
}

func BenchmarkColdStartOf1000(b *testing.B) {
	for b.Loop() {
		w := newWorld(new(testing.T), 1, 24, 42)
		w.until(10*time.Second, w.allCurrent)
		b.ReportMetric(float64(w.worstSecond(4)), "datagrams-across/worst-s")
		b.ReportMetric(float64(w.worstSecond(4)), "datagrams-across/later-s")
	}
}

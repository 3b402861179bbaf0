package cascade_test

import (
	"testing"
	"time"
)

func TestATapKnowsOfACutUntilTheSourcesBeyondItAreListed(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	far := w.relays["b0"]
	w.relays["a0"].publish(1, 1)
	w.cut = map[[2]string]bool{{"a0", "b0"}: true, {"b0", "a0"}: true}
	w.run(3 * time.Second)
	far.send(oneClient)
	clear(w.cut)
	for range 500 {
		if !far.cut && len(far.sources) == 0 {
			t.Fatal("it knows neither of the cut nor of the source")
		}
		w.run(10 * time.Millisecond)
	}
	if far.cut {
		t.Error("it has not heard of the heal")
	}
}

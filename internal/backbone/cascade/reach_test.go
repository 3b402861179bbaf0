package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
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

func TestATapIsToldWhetherASourceOutOfReachHasEndedOrOnlyExpired(t *testing.T) {
	for name, end := range map[string]func(*relay){
		"expired": func(*relay) {},
		"left":    func(r *relay) { r.EndEarlier(r.world.now, feed.Source{Meeting: meeting, ID: 1, Incarnation: 2}) },
		"muted":   func(r *relay) { r.Forbid(r.world.now, meeting, "", func(media.Kind, bool) bool { return true }) },
	} {
		w := newWorld(t, []int{2})
		home, other := w.relays["a0"], w.relays["a1"]
		home.publish(1, 1)
		other.send(oneClient)
		w.run(time.Second)
		home.down = true
		w.run(3 * time.Second)
		end(other)
		if w.run(20 * time.Second); other.gone.ID != 1 || other.gone.Ended == (name == "expired") {
			t.Errorf("%s: it was told %+v", name, other.gone)
		}
	}
}

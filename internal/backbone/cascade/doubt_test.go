package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/feed"
)

func TestAnOldEntryDoesNotOutrunTheNewsAfterALongCut(t *testing.T) {
	for _, ends := range []bool{true, false} {
		t.Run(fmt.Sprint("ended ", ends), func(t *testing.T) {
			w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
			home, transit, late := w.relays["a0"], w.relays["b0"], w.relays["c0"]
			home.publish(1, 1)
			transit.send(feed.Watch{Meeting: meeting, Clients: 1})
			w.run(time.Second)
			w.cut = map[[2]string]bool{{"a0", "b0"}: true, {"b0", "a0"}: true, {"b0", "c0"}: true, {"c0", "b0"}: true}
			w.run(time.Second)
			if ends {
				home.send(feed.Unpublish{Meeting: meeting, Source: firstSource, Incarnation: 1, Ended: true})
			}
			late.send(feed.Watch{Meeting: meeting, Clients: 1})
			w.run(3 * time.Second)
			listed := false
			for _, far := range []string{"c0", "a0"} { // the side that has no news heals first
				delete(w.cut, [2]string{far, "b0"})
				delete(w.cut, [2]string{"b0", far})
				for range 1000 {
					w.run(time.Millisecond)
					listed = listed || len(late.sources) > 0
				}
			}
			if listed == ends {
				t.Errorf("listed: %t", listed)
			}
		})
	}
}

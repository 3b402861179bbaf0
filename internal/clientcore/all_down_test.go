package clientcore

import (
	"testing"
	"time"
)

func TestAfterARoundOfClosedPortsNoDialWaitsForAnother(t *testing.T) {
	simulate(t, "east-1 a-1 a-2 b-1 b-2 c-1 c-2 d-1 d-2 e-1 e-2 f-1 f-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays {
			relay.reset = 200 * time.Millisecond
			w.crash(relay.Name)
		}
		w.run(3 * time.Second)
		w.dials = nil
		const span = 20 * time.Second
		w.run(span)
		rounds := 0
		for _, name := range w.dials {
			if name == "f-2" {
				rounds++
			}
		}
		if rounds < 20 || len(w.dials) > int(span/retrySpacing) {
			t.Errorf("%d rounds and %d dials in %v", rounds, len(w.dials), span)
		}
	})
}

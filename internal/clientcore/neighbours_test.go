package clientcore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAStrandedClientDialsNoRegionThatItWouldTurnDown(t *testing.T) {
	simulate(t, "east-1 east-2 west-1 north-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		neighbour := w.relay("east-2")
		neighbour.down, neighbour.company = true, protocol.Company{Relays: 9, Regions: 3}
		w.strand(2, 2)
		w.run(time.Second)
		neighbour.down = false
		w.wantHome(2*roundPause+soon, "east-2")
		if slices.ContainsFunc(w.dials, func(name string) bool { return !strings.HasPrefix(name, "east") }) {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

func TestTheNearestOfStrandedRelaysIsTheLastResort(t *testing.T) {
	simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").greeting, w.relay("west-1").greeting = protocol.Stranded, protocol.Stranded
		w.relay("east-1").paused = true
		w.wantHome(time.Second, "east-2")
	})
}

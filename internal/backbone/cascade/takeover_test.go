package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

const longWay = 80 * time.Millisecond

// atEachTakeover has a home in region a, one viewer in b and a long trunk with no loss. For each relay of b as the
// viewer, it crashes the gateway of one region, unless that is the home or the viewer, and then calls check.
func atEachTakeover(t *testing.T, region byte, check func(w *world, viewer *relay)) {
	checked := 0
	for _, name := range []string{"b0", "b1", "b2", "b3"} {
		w := newWorld(t, []int{3, 4}, "ab")
		for _, way := range w.trunks {
			way.SetShape(netem.Shape{Delay: longWay})
		}
		for _, member := range w.layout.Relays() { // a running link would take the new delay for a queue
			w.relays[member.Name].down = true
			w.start(member)
		}
		w.run(5 * time.Second)
		var home, victim *relay
		for _, member := range w.layout.Relays() {
			switch r := w.relays[member.Name]; {
			case len(r.Ways(w.now)) > 0 && r.Name[0] == region:
				victim = r
			case len(r.Ways(w.now)) == 0 && r.Region == 0:
				home = r
			}
		}
		viewer := w.relays[name]
		home.publish(1, 1)
		viewer.watch(protocol.Low)
		if w.run(3 * time.Second); victim != viewer {
			victim.down = true
			check(w, viewer)
			checked++
		}
	}
	if checked < 3 {
		t.Errorf("only %d takeovers were checked", checked)
	}
}

func TestAFarGatewaysCrashNeverTakesTheWayToItsRegion(t *testing.T) {
	atEachTakeover(t, 'a', func(w *world, viewer *relay) {
		for range 300 {
			w.run(5 * time.Millisecond)
			if source := viewer.sources[1]; source == (feed.SourceChanged{}) || source.Unreachable {
				t.Fatalf("on %s the source is %+v", viewer.Name, source)
			}
		}
	})
}

// The far end offers once it has missed the old gateway, and one round trip brings the demand.
func TestANewGatewayPassesDemandOnBeforeItHasTheEntry(t *testing.T) {
	atEachTakeover(t, 'b', func(w *world, viewer *relay) {
		w.run(link.Lease + longWay + 10*time.Millisecond)
		clear(w.sender)
		if w.run(2*longWay + 60*time.Millisecond); w.sender[wayOf("ab")] == nil {
			t.Errorf("nothing has been sent for %s yet", viewer.Name)
		}
	})
}

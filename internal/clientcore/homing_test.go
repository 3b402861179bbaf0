package clientcore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

const largeEast = "east-1 east-2 east-3 east-4 east-5 east-6 east-7 east-8 east-9 west-1 west-2"

func (w *world) inEast(change func(*fakeRelay)) {
	for _, relay := range w.relays {
		if relay.Region == "east" {
			change(relay)
		}
	}
}

// goAbroad silences the client's region until the client has left it.
func (w *world) goAbroad() {
	w.t.Helper()
	w.wantHome(soon, "east-1")
	w.inEast(func(r *fakeRelay) { r.paused = true })
	w.wantHome(time.Second, "west")
	w.inEast(func(r *fakeRelay) { r.paused = false })
}

func TestAFarRelaysRefusalDoesNotLeadBackToASilentRegion(t *testing.T) {
	simulate(t, largeEast+" north-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.inEast(func(r *fakeRelay) { r.paused = true })
		for _, name := range []string{"west-1", "west-2"} {
			w.relay(name).refuse = map[protocol.Type]protocol.Reason{protocol.Join: protocol.Full}
		}
		w.wantHome(time.Second, "north-1")
	})
}

func TestClientsGoHomeAFewAtATimeWithAnOverlap(t *testing.T) {
	var seconds []int
	for seed := range uint64(20) {
		simulate(t, largeEast, Config{Seed: seed}, func(w *world) {
			w.goAbroad()
			second := 0
			for ; second < 41 && !strings.HasPrefix(w.home, "east"); second++ {
				w.run(time.Second)
			}
			w.wantHome(2*time.Second, "east")
			if joins := w.take(protocol.Join); len(joins) != 3 || !joins[2].Overlap || len(w.conns) != 1 || w.client.homingAt != 0 {
				t.Errorf("seed %d: %d joins, and %d connections", seed, len(joins), len(w.conns))
			}
			seconds = append(seconds, second)
		})
	}
	if slices.Sort(seconds); len(slices.Compact(seconds)) < 10 {
		t.Errorf("20 clients went home in the seconds %v", seconds)
	}
}

func TestAClientStaysAbroadIfItsRegionIsNoBetter(t *testing.T) {
	camera := []Track{{Kind: protocol.Camera, Codec: media.VP8, Layers: 1}}
	for name, c := range map[string]struct {
		tracks []Track
		spoil  func(*fakeRelay)
	}{
		"down":     {nil, func(r *fakeRelay) { r.down = true }},
		"silent":   {nil, func(r *fakeRelay) { r.paused = true }},
		"starting": {nil, func(r *fakeRelay) { r.starting = true }},
		"full":     {nil, func(r *fakeRelay) { r.greeting = protocol.Full }},
		"busy":     {nil, func(r *fakeRelay) { r.greeting = protocol.Overloaded }},
		"farther":  {nil, func(r *fakeRelay) { r.dial = 200 * time.Millisecond }},
		"it sends": {camera, func(*fakeRelay) {}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, largeEast, Config{Tracks: c.tracks, Spare: true}, func(w *world) {
				w.goAbroad()
				w.inEast(c.spoil)
				w.dials, w.sent = nil, nil
				w.wantHome(45*time.Second, "west")
				if joins := w.take(protocol.Join); len(joins) > 0 || len(w.dials) > 5 || !w.client.spare.reserved || w.client.spare.relay.Region != "west" {
					t.Errorf("%d joins; dialled %v; the spare is %+v", len(joins), w.dials, w.client.spare)
				}
			})
		})
	}
}

func TestAClientStaysAwayFromARegionWhoseMediaIsCut(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").noUDP = true
		w.wantHome(9*time.Second, "west")
		w.dials = nil
		if w.wantHome(100*time.Second, "west"); len(w.dials) > 0 {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

func TestAClientWhoseFirstRelayWasDownGoesThereLater(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.client.relays = newRelayList([]protocol.Relay{{URL: "east-1"}, {URL: "west-1"}})
		w.relay("east-1").down = true
		w.wantHome(time.Second, "west-1")
		w.relay("east-1").down = false
		w.wantHome(41*time.Second, "east-1")
	})
}

func TestASlowLineWaitsOnlyForTheFirstOfItsSilentNeighbours(t *testing.T) {
	const roundTrip = 150 * time.Millisecond
	simulate(t, largeEast, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.client.roundTrip = roundTrip
		w.inEast(func(r *fakeRelay) { r.paused = true })
		w.wantHome(pingAfter+pongPatience+pongTrips*roundTrip+freeRivals*stagger+(helloTrips+1)*roundTrip, "west")
	})
}

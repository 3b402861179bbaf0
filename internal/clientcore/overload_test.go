package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAnOverloadedRelayIsALastResortOnlyForAClientWithNoHome(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays {
			relay.greeting = protocol.Overloaded
		}
		w.relay("east-1").paused = true
		w.run(1500 * time.Millisecond)
		w.relay("east-1").paused = false
		w.wantHome(time.Second, "east-1")
		w.crash("east-1")
		w.wantHome(3*soon, "east")
		if joins := w.take(protocol.Join); len(joins) != 2 || !joins[1].LastResort {
			t.Errorf("joins: %+v", joins)
		}
	})
}

func TestAnOverloadedClusterIsDialledLessAndLess(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays {
			relay.greeting, relay.refuse = protocol.Overloaded, map[protocol.Type]protocol.Reason{protocol.Join: protocol.Overloaded}
		}
		w.crash("east-1")
		if w.run(20 * time.Second); len(w.dials) > 100 {
			t.Errorf("%d dials in 20 s", len(w.dials))
		}
		w.relay("east-2").greeting, w.relay("east-2").refuse = "", nil
		w.wantHome(7*time.Second, "east-2")
	})
}

func TestAnOverloadedHomeIsProbedLess(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, step := range []struct {
			reason      protocol.Reason
			layer       *protocol.Layer
			least, most int
		}{{protocol.Overloaded, nil, 3, 5}, {"", nil, 20, 25}, {protocol.Overloaded, new(protocol.Low), 20, 25}} {
			w.tellHome(protocol.Message{Type: protocol.Status, Source: 1, Reason: step.reason, Layer: step.layer})
			w.run(5 * time.Second)
			if pings := len(w.take(protocol.Ping)); pings < step.least || pings > step.most {
				t.Errorf("%d pings in 5 s after %q", pings, step.reason)
			}
		}
	})
}

package clientcore

import (
	"strconv"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestAClientResumesOnTheFullRelayThatHasItsPlace(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays {
			relay.greeting = protocol.Full
		}
		w.client.HandleClosed(w.client.home.id, errReset, w.now)
		if w.wantHome(time.Second, "east-1"); len(w.reached) != 2 {
			t.Errorf("%d joins were sent", len(w.reached))
		}
	})
}

func TestEachOfABurstOfCallsIsAnsweredOnOneConnection(t *testing.T) {
	for _, want := range []protocol.Reason{"ack", protocol.RateLimited} {
		simulate(t, twoRegions, Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			if want != "ack" {
				w.relay("east-1").refuse = map[protocol.Type]protocol.Reason{protocol.Mute: want}
				w.relay("east-1").spent = true
			}
			outcomes := make([]*protocol.Reason, 1000)
			for i := range outcomes {
				outcomes[i], _ = w.order(protocol.Message{Type: protocol.Mute, Participant: strconv.Itoa(i)})
			}
			if sent := len(w.take(protocol.Mute)); sent >= 100 {
				t.Errorf("%d were sent at once", sent)
			}
			w.wantHome(time.Second, "east-1")
			if sent := len(w.take(protocol.Mute)); want != "ack" && sent > 0 {
				t.Errorf("%d more were sent beyond the rate", sent)
			}
			for i, outcome := range outcomes {
				if *outcome != want {
					t.Fatalf("call %d has the outcome %q, want %q", i, *outcome, want)
				}
			}
		})
	}
}

func TestARefusedSearchFailsNoOtherKindOfCall(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").refuse = map[protocol.Type]protocol.Reason{protocol.Find: protocol.RateLimited}
		last, _ := w.order(protocol.Message{Type: protocol.Find})
		for i := range 85 {
			last, _ = w.order(protocol.Message{Type: protocol.Mute, Participant: strconv.Itoa(i)})
		}
		if w.run(time.Second); *last != "ack" {
			t.Errorf("the last mute has the outcome %q", *last)
		}
	})
}

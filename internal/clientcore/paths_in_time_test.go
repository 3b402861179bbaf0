package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

const promised = 3 * time.Second

func TestAFirstJoinGoesOnInTimeFromARelayWhoseMediaIsCut(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.relay("east-1").noUDP = true
		w.wantHome(promised, "east-2")
	})
}

func TestARegionWhoseMediaIsCutIsLeftInTime(t *testing.T) {
	simulate(t, "east-1 east-2 east-3 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays[:3] {
			relay.noUDP = true
		}
		w.wantHome(promised, "west-1")
	})
}

func TestAViewerLeavesACutWebSocketInTimeForItsNotices(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.stream()
		w.relay("east-1").noTCP = true
		w.wantHome(promised, "east-2")
	})
}

func TestAViewerBearsSignallingThatIsLate(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.stream()
		w.relay("east-1").stall = 1900 * time.Millisecond
		if w.run(20 * time.Second); len(w.dials) != 1 {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

func TestAFirstJoinWaitsForSlowMediaIfNoOtherRelayWillDo(t *testing.T) {
	for _, names := range []string{"east-1", "east-1 east-2", "east-1 east-2 west-1"} {
		for _, down := range []bool{true, false} {
			simulate(t, names, Config{}, func(w *world) {
				for i, relay := range w.relays {
					relay.noUDP, relay.down = true, down && i > 0
				}
				w.run(2500 * time.Millisecond)
				w.relay("east-1").noUDP = false
				w.wantHome(6*time.Second, "east-1")
			})
		}
	}
}

func TestAFirstJoinWithNoUDPEnds(t *testing.T) {
	simulate(t, "east-1 east-2 east-3 west-1", Config{}, func(w *world) {
		for _, relay := range w.relays {
			relay.noUDP = true
		}
		if w.run(16 * time.Second); w.err == nil {
			t.Errorf("it goes on, after %v", w.dials)
		}
	})
}

func TestOneCutRelayCostsNobodyTheirRegion(t *testing.T) {
	simulate(t, "east-1 east-2 east-3 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").noUDP = true
		w.wantHome(promised, "east")
	})
}

func TestAHostThatRemovesItselfWaitsForTheReply(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.tellHome(protocol.Message{Type: protocol.Standing, Role: protocol.Host, Participant: "ann"})
		w.run(soon)
		home := w.relay("east-1")
		home.noUDP, home.mute = true, true
		w.client.Order(protocol.Message{Type: protocol.Remove, Participant: "ann"}, w.now, func(*protocol.Message, *Refusal) {})
		for range 25 {
			w.tell(1, protocol.Message{Type: protocol.Pong})
			w.run(100 * time.Millisecond)
		}
		if len(w.dials) != 1 {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

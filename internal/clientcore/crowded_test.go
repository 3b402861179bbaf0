package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func (w *world) overload() {
	for _, relay := range w.relays {
		relay.greeting, relay.shut = protocol.Overloaded, true
	}
}

func TestADisplacedClientJoinsTheFirstOverloadedRelay(t *testing.T) {
	for name, displace := range map[string]func(*world){
		"by a crash": func(w *world) { w.crash("east-1") },
		"by a drain": func(w *world) { w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Draining}) },
	} {
		simulate(t, twoRegions, Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.overload()
			displace(w)
			if w.wantHome(soon, "east"); w.home == "east-1" || len(w.dials) != 2 {
				t.Errorf("%s: it is on %s, and has dialled %v", name, w.home, w.dials)
			}
		})
	}
}

func TestASenderJoinsAnOverloadedRelay(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 1}}}, func(w *world) {
		w.client.config.Slots = 0
		w.overload()
		w.wantHome(soon, "east-1")
	})
}

func TestAFirstJoinDialsOneRelayOfARegionThatIsShut(t *testing.T) {
	simulate(t, "east-1 east-2 east-3 west-1 west-2", Config{}, func(w *world) {
		w.overload()
		if w.wantRefused(time.Second, protocol.Overloaded); len(w.dials) != 2 {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

func TestAnOverloadedRelayIsKeptAsASpare(t *testing.T) {
	simulate(t, twoRegions, Config{Spare: true}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.overload()
		if w.run(2*sparePause + soon); !w.client.spare.reserved {
			t.Errorf("there is none; dialled %v", w.dials)
		}
	})
}

func TestARelayThatAnswersPingsButNoRequestIsLeft(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").mute = true // ICE checks are still answered
		w.show(1)
		if w.run(3 * time.Second); w.home == "east-1" {
			t.Error("the view has had no reply for 3 s")
		}
	})
}

func TestAReplyThatWaitsWhileTheClientSleepsIsNotOverdue(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.show(1)
		w.asleep = true
		w.run(5 * time.Second)
		w.asleep = false
		w.wantHome(time.Second, "east-1")
	})
}

func TestOnePingIsInFlightAtATime(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-1").stall = 2 * time.Second
		if w.run(2 * time.Second); len(w.take(protocol.Ping)) != 1 {
			t.Error("pings were sent while the first had no pong")
		}
	})
}

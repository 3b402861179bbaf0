package clientcore

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestANearRelayThatIsBackBeatsASlowFarOne(t *testing.T) {
	simulate(t, "east-1 west-1", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("west-1").stall = 600 * time.Millisecond
		w.crash("east-1")
		w.run(2 * soon)
		w.relay("east-1").down = false
		w.wantHome(knockEvery+soon, "east-1")
	})
}

func TestTheFirstSeedsRegionStaysTheClientsOwn(t *testing.T) {
	east, west := protocol.Relay{Region: "east", URL: "1"}, protocol.Relay{Region: "west", URL: "2"}
	list := newRelayList([]protocol.Relay{{URL: east.URL}, {URL: west.URL}})
	list.learn(&protocol.Message{Relay: &west, Relays: []protocol.Relay{{Region: "west", URL: "3"}, east}}, west.URL, rand.New(rand.NewPCG(1, 0)))
	if next, _ := list.best(nil, west.URL, nil); next.URL != east.URL {
		t.Errorf("it would go to %+v", next)
	}
}

func TestAStrandedHomeIsNotLeftForAStartingRelay(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").starting = true
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Stranded})
		w.wantHome(time.Second, "east-1")
		w.crash("east-1")
		w.wantHome(soon, "east-2")
	})
}

func TestARelayThatIsApartIsASecondChoice(t *testing.T) {
	for down, want := range map[bool]string{false: "north-1", true: "west-1"} {
		simulate(t, "east-1 west-1 north-1", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			w.relay("west-1").apart, w.relay("north-1").down = true, down
			w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Stranded})
			w.wantHome(time.Second, want)
		})
	}
}

func TestTheSearchGoesOnFromALastResort(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.relay("east-2").greeting = protocol.Stranded
		w.crash("east-1")
		w.wantHome(2*soon, "east-2")
		w.relay("east-1").down = false
		w.wantHome(time.Second, "east-1")
	})
}

func TestASilentRelayIsLeftBeforeARequestIsThreeSecondsOld(t *testing.T) {
	simulate(t, "east-1 east-2", Config{}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.client.home.requests = append(w.client.home.requests, request{id: 99, kind: protocol.Recall, at: w.now})
		w.run(2650 * time.Millisecond)
		w.tellHome(protocol.Message{Type: protocol.Pong})
		w.relay("east-1").paused = true
		if w.run(340 * time.Millisecond); w.home == "east-1" {
			t.Error("the request has had its 3 s")
		}
	})
}

func TestAnUnsavedViewDoesNotWaitForTheJoinsReply(t *testing.T) {
	simulate(t, "east-1 east-2", Config{TokenAlone: true}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.show(1)
		w.crash("east-1")
		w.take(protocol.SetView)
		w.relay("east-2").mute = true
		if w.run(soon); len(w.take(protocol.SetView)) != 1 {
			t.Error("the view was not sent again")
		}
	})
}

func TestAClientOutlivesEveryRelayOfItsList(t *testing.T) {
	simulate(t, "east-1 east-2 east-3 east-4 east-5 east-6 east-7 east-8", Config{}, func(w *world) {
		for _, relay := range w.relays[2:] {
			relay.unlisted = true
		}
		w.wantHome(soon, "east-1")
		for _, relay := range w.relays[:7] {
			w.crash(relay.Name)
		}
		w.wantHome(2*time.Second, "east-8")
	})
}

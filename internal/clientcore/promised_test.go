package clientcore

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func (w *world) wantOneSession() {
	w.t.Helper()
	for _, join := range w.take(protocol.Join)[1:] {
		if join.Resume == "" {
			w.t.Error("the client has given an acknowledged session up")
		}
	}
}

func TestAnAcknowledgedJoinWithNoMediaOutlastsRefusals(t *testing.T) {
	simulate(t, "a-1 a-2", Config{Patient: true}, func(w *world) {
		w.relay("a-1").noUDP, w.relay("a-2").greeting = true, protocol.Full
		w.run(15 * time.Second)
		w.relay("a-2").greeting = ""
		w.wantHome(10*time.Second, "a-2")
		w.wantOneSession()
	})
}

func TestAnAcknowledgedJoinWithNoMediaIsNoNewcomerToAnOverloadedRelay(t *testing.T) {
	simulate(t, "a-1 a-2", Config{}, func(w *world) {
		w.relay("a-1").noUDP, w.relay("a-2").greeting = true, protocol.Overloaded
		w.wantHome(15*time.Second, "a-2")
		w.wantOneSession()
	})
}

func TestAnAcknowledgementCountsOnAConnectionThatIsBeingLeft(t *testing.T) {
	simulate(t, "a-1 a-2", Config{}, func(w *world) {
		w.relay("a-1").mute, w.relay("a-2").lacksQuorum = true, true
		w.wantHome(200*time.Millisecond, "a-1")
		first := w.client.home.id
		w.tellHome(protocol.Message{Type: protocol.Move, Reason: protocol.Draining})
		for w.home != "" {
			w.run(time.Millisecond)
		}
		w.tell(first, protocol.Message{Type: protocol.Ack, ID: w.reached[0].ID})
		w.wantHome(time.Second, "a-2")
		w.wantOneSession()
	})
}

func TestAContinuedSessionKeepsItsHandUntilItsClientSetsIt(t *testing.T) {
	simulate(t, "a-1 a-2 a-3", Config{Resume: "of an earlier client"}, func(w *world) {
		w.wantHome(time.Second, "a-1")
		w.crash(w.home)
		w.wantHome(time.Second, "a-")
		w.client.lowerHand(w.now)
		w.crash(w.home)
		w.wantHome(time.Second, "a-")
		for i, join := range w.take(protocol.Join) {
			if join.KeepsHand != (i < 2) {
				t.Errorf("join %d has keeps_hand %t", i, join.KeepsHand)
			}
		}
	})
}

package clientcore

import (
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestARestatedClaimCountsFromItsRequestHoweverLateTheAck(t *testing.T) {
	restateAfterDelay(t, func(w *world) { w.client.TakeFloor(w.now) })
}

func TestARestatedFloorThatCameUnaskedIsNoYoungerForALateNotice(t *testing.T) {
	known.Bug(t, "bug-an-unasked-floor-is-restated-too-young", "the restatement is dated", func(t *testing.T) {
		restateAfterDelay(t, func(w *world) { w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource}) })
	})
}

// restateAfterDelay has a client hear late that it has got the floor, and then lose its relay.
func restateAfterDelay(t *testing.T, get func(*world)) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.queue = 100 * time.Millisecond
		asked := w.now
		get(w)
		w.run(2 * oneWay)
		w.queue = 0
		w.run(soon)
		first := w.client.home
		w.crash("east-1")
		var answered mono.Time
		for began := w.now; w.client.home == first || w.client.home == nil || !w.client.home.connected; w.run(time.Millisecond) {
			if w.client.home == first || !w.client.home.answered() {
				answered = w.now
			}
			if w.now.Sub(began) > time.Minute {
				t.Fatal("it has not moved")
			}
		}
		sent := w.take(protocol.TakeFloor)
		if len(sent) == 0 || sent[len(sent)-1].AfterMs == 0 {
			t.Fatalf("sent %+v", sent)
		}
		last := sent[len(sent)-1]
		dated := answered.Add(time.Duration(int64(last.AfterMs)-int64(last.AgoMs)) * time.Millisecond)
		if early := asked.Sub(dated); early < 0 || early > oneWay {
			t.Errorf("the restatement is dated %v before the claim", early)
		}
	})
}

package clientcore

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestARestatedClaimCountsFromItsRequestHoweverLateTheAck(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.queue = 100 * time.Millisecond
		asked := w.now
		w.client.TakeFloor(w.now)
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
		if len(sent) != 2 || sent[1].AfterMs == 0 {
			t.Fatalf("sent %+v", sent)
		}
		dated := answered.Add(time.Duration(int64(sent[1].AfterMs)-int64(sent[1].AgoMs)) * time.Millisecond)
		if early := asked.Sub(dated); early < 0 || early > oneWay {
			t.Errorf("the restatement is dated %v before the request", early)
		}
	})
}

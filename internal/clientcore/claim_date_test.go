package clientcore

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const noticeDelay = 100 * time.Millisecond

func TestARestatedClaimCountsFromItsRequestHoweverLateTheAck(t *testing.T) {
	restated, early := restateAfterDelay(t, func(w *world) { w.client.TakeFloor(w.now) })
	if early < 0 || early > oneWay || restated.Claim != 0 {
		t.Errorf("the restatement is dated %v before the claim, with version %d", early, restated.Claim)
	}
}

func TestARestatedFloorThatCameUnaskedIsNoYoungerForALateNotice(t *testing.T) {
	restated, early := restateAfterDelay(t, func(w *world) { w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource, Claim: 1234}) })
	if restated.Claim != 1234 {
		t.Errorf("the restatement has version %d", restated.Claim)
	}
	// A relay that ignores the version goes by the age, which counts from when the notice came.
	if sinceNotice := early + oneWay + noticeDelay; sinceNotice < 0 || sinceNotice > oneWay {
		t.Errorf("the restatement is dated %v before the notice came", sinceNotice)
	}
}

func TestARestatedFloorHasTheVersionOfItsLastNotice(t *testing.T) {
	restated, _ := restateAfterDelay(t, func(w *world) {
		w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource, Claim: 1234})
		w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource, Claim: 5678})
	})
	if restated.Claim != 5678 {
		t.Errorf("the restatement has version %d", restated.Claim)
	}
}

func TestAClaimThatIsAskedForReplacesTheVersionOfAnEarlierOne(t *testing.T) {
	restated, _ := restateAfterDelay(t, func(w *world) {
		w.tellHome(protocol.Message{Type: protocol.Floor, Source: ownSource, Claim: 1234})
		w.client.TakeFloor(w.now)
	})
	if restated.Claim != 0 {
		t.Errorf("the restatement has version %d", restated.Claim)
	}
}

// restateAfterDelay has a client hear late that it has got the floor, and then lose its relay.
// early is by how long the restatement is dated before the claim.
func restateAfterDelay(t *testing.T, get func(*world)) (last protocol.Message, early time.Duration) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Layers: 3}}}, func(w *world) {
		w.wantHome(soon, "east-1")
		w.queue = noticeDelay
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
		last = *sent[len(sent)-1]
		early = asked.Sub(answered.Add(time.Duration(int64(last.AfterMs)-int64(last.AgoMs)) * time.Millisecond))
	})
	return last, early
}

package clientcore

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// withSpare runs a test on a client at east-1 whose spare leads to east-3.
func withSpare(t *testing.T, test func(w *world)) {
	simulate(t, twoRegions, Config{Spare: true}, func(w *world) {
		w.relay("east-1").shares = protocol.Shares{"east-3": 100}
		w.wantHome(2*sparePause+2*soon, "east-1")
		w.wantSpare("east-3")
		test(w)
	})
}

func (w *world) wantSpare(name string) {
	w.t.Helper()
	if s := w.client.spare; !s.reserved || s.relay.Name != name || len(w.conns) != 3 || w.client.abroad.relay.Region != "west" {
		w.t.Fatalf("the spare is %+v, want one to %s; dialled %v", s, name, w.dials)
	}
}

func TestASpareSavesTheDial(t *testing.T) {
	withSpare(t, func(w *world) {
		w.relay("east-3").dial = time.Hour
		w.crash("east-1")
		w.wantHome(oneWay+3*2*oneWay+2*oneWay, "east-3") // the reset, a join, two trips of DTLS, and the world's ticks
		w.wantHome(2*sparePause+soon, "east-3")
		w.wantSpare("east-2")
	})
}

func TestASilentHomeIsLeftOnlyForASpareThatAnswers(t *testing.T) {
	for paused, want := range map[bool]string{false: "east-3", true: "east-2"} {
		withSpare(t, func(w *world) {
			w.relay("east-1").paused, w.relay("east-3").paused = true, paused
			w.wantHome(time.Second, want)
			if joins := w.take(protocol.Join); len(joins) != 2 || paused != (len(w.dials) > 3) {
				t.Errorf("%d joins, and dialled %v", len(joins), w.dials)
			}
		})
	}
}

func TestASpareThatHasFailedUnseenCostsUnderTwoSeconds(t *testing.T) {
	withSpare(t, func(w *world) {
		w.relay("east-3").paused = true
		w.crash("east-1")
		w.wantHome(1500*time.Millisecond, "east-2")
	})
}

func TestASpareFollowsTheSharesAndIsDialledLessAndLess(t *testing.T) {
	withSpare(t, func(w *world) {
		w.tellHome(protocol.Message{Type: protocol.Fallback, Shares: protocol.Shares{"east-2": 100}})
		w.run(2*sparePause + soon)
		w.wantSpare("east-2")
		w.crash("east-2")
		before := len(w.dials)
		if w.wantHome(time.Minute, "east-1"); len(w.dials)-before > 4 {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

func TestASenderTellsItsNextRelayWhenItWasLastAskedForAKeyframe(t *testing.T) {
	simulate(t, twoRegions, Config{Tracks: []Track{{Kind: protocol.Camera, Codec: media.VP8, Layers: 2}}}, func(w *world) {
		w.wantHome(2*time.Second, "east-1")
		w.client.keyframes.now = w.now
		w.client.wantKeyframe(protocol.Camera, protocol.Medium, true)
		w.run(300 * time.Millisecond)
		w.crash("east-1")
		w.wantHome(soon, "east")
		joins := w.take(protocol.Join)
		mid := joins[0].Publish[0].MID
		if first, next := joins[0].UnaskedMs[mid], joins[1].UnaskedMs[mid]; first[0]+first[1] != 0 || next[0]/100 != 23 || next[1]/100 != 3 {
			t.Errorf("it said %v, and then %v", first, next)
		}
	})
}

func TestACallThatCrossesTheSparesPingDoesNotEndIt(t *testing.T) {
	withSpare(t, func(w *world) {
		spare, dials := w.client.spare.id, len(w.dials)
		for w.relay("east-1").paused = true; w.client.state() != doubted; {
			w.run(time.Millisecond)
		}
		w.tell(spare, protocol.Message{Type: protocol.Move, Relay: &protocol.Relay{Name: "east-1"}})
		if w.wantHome(soon, "east-3"); len(w.dials) > dials {
			t.Errorf("dialled %v", w.dials)
		}
	})
}

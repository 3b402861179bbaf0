package clientcore

import (
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
)

func refusing(reason protocol.Reason, kinds ...protocol.Type) map[protocol.Type]protocol.Reason {
	all := map[protocol.Type]protocol.Reason{}
	for _, kind := range kinds {
		all[kind] = reason
	}
	return all
}

func TestAnInvalidViewThatAJoinCarriesIsRefusedAlone(t *testing.T) {
	simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
		w.show(1)
		w.wantHome(soon, "east-1")
		w.relay("east-2").refuse = refusing(protocol.BadRequest, protocol.Join)
		w.relay("west-1").refuse = refusing(protocol.BadRequest, protocol.SetView)
		w.crash("east-1")
		w.show(2)
		w.show(3)
		w.wantHome(time.Second, "west-1")
		if joins := w.take(protocol.Join); joins[1].View == nil || joins[2].View != nil {
			t.Errorf("joins: %+v", joins)
		}
		var stated []protocol.SourceID
		for _, sent := range w.take(protocol.SetView)[2:] {
			stated = append(stated, sent.View.Stage.Source)
		}
		if !slices.Equal(stated, []protocol.SourceID{3, 2, 1}) {
			t.Errorf("the new relay was given the views of %v, want each in turn from the latest", stated)
		}
		if i := slices.IndexFunc(w.replies, func(r Reply) bool { return r.Request == protocol.SetView }); w.replies[i].Version != 3 || w.replies[i].Spared != 2 {
			t.Errorf("the first refusal is %+v, want one of view 3 alone", w.replies[i])
		}
	})
}

func TestARequestThatIsTooLongIsRefusedAlone(t *testing.T) {
	simulate(t, twoRegions, Config{}, func(w *world) {
		w.show(1)
		w.wantHome(soon, "east-1")
		w.relay("east-1").mute = true
		w.show(2)
		w.client.SetView(protocol.View{Tiles: make([]protocol.Tile, 5000)}, w.now)
		w.tellHome(protocol.Message{Type: protocol.Closed, Reason: protocol.BadRequest})
		w.wantHome(2*soon, "east-2")
		w.wantHeld(4, 2)
	})
}

func TestOneRelaysBadTokenDoesNotEndAClient(t *testing.T) {
	for _, everywhere := range []bool{false, true} {
		simulate(t, "east-1 east-2 west-1", Config{}, func(w *world) {
			w.wantHome(soon, "east-1")
			if w.relay("east-2").refuse = refusing(protocol.BadToken, protocol.Join); everywhere {
				w.relay("west-1").refuse = w.relay("east-2").refuse
			}
			if w.crash("east-1"); everywhere {
				w.wantRefused(time.Second, protocol.BadToken)
			} else {
				w.wantHome(time.Second, "west-1")
			}
		})
	}
}

func TestAFirstJoinEndsIfItsStrandedRelayDiesWithoutAReply(t *testing.T) {
	simulate(t, "east-1", Config{}, func(w *world) {
		w.relay("east-1").mute = true
		w.wantHome(soon, "east-1")
		w.strand(1, 1)
		w.run(soon)
		w.crash("east-1")
		if w.run(2 * time.Second); !w.ended || w.err == nil {
			t.Errorf("ended %t, with %v", w.ended, w.err)
		}
	})
}

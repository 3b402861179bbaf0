package signalling

import (
	"testing"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

func TestAResumeCanLeaveItsHandAsItIs(t *testing.T) {
	for _, hand := range []session.Hand{{}, {At: 5, Changes: 1}, {Changes: 2}} {
		w, store := resumingWorld(t, session.State{Meeting: "m", Hand: hand})
		w.carried = hand
		w.joinWith(protocol.Message{Token: w.token("ada"), Resume: "stored", KeepsHand: true})
		if store.finish(); store.saved.Hand.At != hand.At || w.carried != store.saved.Hand {
			t.Errorf("%+v is saved and %+v carried, want %+v", store.saved.Hand, w.carried, hand)
		}
	}
}

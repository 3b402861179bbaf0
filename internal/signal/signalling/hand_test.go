package signalling

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// raiseUnsaved raises a hand, as request 2, while the store gives no answer.
func raiseUnsaved(t *testing.T) *peer {
	w := readyWorld(t)
	w.node.config.Rulings = resumingRulings{w}
	p := w.join(w.token("ada"), "")
	w.silent = true
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetHand, ID: 2, Raised: true}})
	return p
}

func (p *peer) acknowledged(id uint64) bool {
	return slices.ContainsFunc(p.got, func(m *protocol.Message) bool { return m.ID == id && m.Type == protocol.Ack })
}

func TestTheAckOfAHandWaitsForItsPlaceToBeSaved(t *testing.T) {
	p := raiseUnsaved(t)
	if p.run(time.Second); p.acknowledged(2) {
		t.Error("a crash now would cost an acknowledged hand its place")
	}
	p.run(2 * time.Second)
	p.want(2, "")
}

func TestAHandDuringAResumeIsSavedWithIt(t *testing.T) {
	w, store := resumingWorld(t, session.State{Meeting: "m"})
	p := w.join(w.token("ada"), "stored")
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetHand, ID: 2, Raised: true}})
	store.finish()
	p.want(2, "")
	if store.saved.Hand.At == 0 {
		t.Error("the hand is not saved")
	}
}

func TestAResumeGoesByTheLaterOfTheSavedHandAndTheTokens(t *testing.T) {
	now := uint64(epoch.Add(time.Hour).UnixMilli())
	for name, c := range map[string]struct {
		saved, carried session.Hand
		want           uint64
	}{
		"raised unsaved":                 {session.Hand{}, session.Hand{At: 5, Changes: 1}, 5},
		"raised again unsaved":           {session.Hand{At: 5, Changes: 1}, session.Hand{At: 9, Changes: 3}, 9},
		"lowered unsaved":                {session.Hand{At: 5, Changes: 1}, session.Hand{Changes: 2}, now},
		"a token from before a lowering": {session.Hand{Changes: 2}, session.Hand{At: 5, Changes: 1}, now},
		"a token of an older relay":      {session.Hand{At: 5, Changes: 1}, session.Hand{}, 5},
		"dated anew with no majority":    {session.Hand{At: 5}, session.Hand{At: 9}, 5},
	} {
		w, store := resumingWorld(t, session.State{Meeting: "m", Hand: c.saved})
		w.carried = c.carried
		w.joinWith(protocol.Message{Token: w.token("ada"), Resume: "stored", Raised: true})
		if store.finish(); store.saved.Hand.At != c.want || w.carried != store.saved.Hand {
			t.Errorf("%s: %+v is saved and %+v carried, want the date %d", name, store.saved.Hand, w.carried, c.want)
		}
	}
}

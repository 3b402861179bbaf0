package signalling

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/known"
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

func TestAHandThatIsAcknowledgedWithNoMajorityHasItsPlaceSaved(t *testing.T) {
	known.Bug(t, "bug-hand-loses-its-place-with-no-majority", "is on no disk", func(t *testing.T) {
		p := raiseUnsaved(t)
		if p.run(3 * time.Second); p.acknowledged(2) {
			t.Error("an acknowledged hand's place is on no disk")
		}
	})
}

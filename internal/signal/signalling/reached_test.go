package signalling

import (
	"testing"
	"time"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

func (r record) Reached(version uint64) { r.world.reached = version }

func TestARenewedTokenStatesTheLastViewThatWasSaved(t *testing.T) {
	w := readyWorld(t)
	p := w.joinWith(protocol.Message{Token: w.token("ada"), View: &protocol.View{Version: 3}})
	w.outcome = session.ErrNoQuorum
	p.conn.Receive(w.now, Decode([]byte(`{"type":"view","id":9,"view":{"version":4}}`)))
	if w.run(restateEvery + time.Second); w.reached != 3 {
		t.Errorf("view 3 was saved and view 4 refused, and the token states %d", w.reached)
	}
}

package signalling

import (
	"testing"

	"trunkline/protocol"
)

func (r record) Take() { r.world.taken++ }

func TestOnlyAClientThatAsksIsOfferedANewSession(t *testing.T) {
	w := readyWorld(t)
	if w.join(w.token("ada"), ""); w.events.Replaced != nil {
		t.Error("a client that knows of no new sessions may be offered one")
	}
	p := w.joinWith(protocol.Message{Token: w.token("bob"), NewSession: true})
	w.events.Replaced()
	w.run(0)
	if last := p.got[len(p.got)-1]; last.Type != protocol.ResumeToken || !last.NewSession || last.Resume == "" || w.taken != 0 {
		t.Fatalf("it was told %+v, and has taken %d", last, w.taken)
	}
	told := len(p.got)
	p.conn.Receive(w.now, Decode([]byte(`{"type":"session_taken"}`)))
	if w.run(0); w.taken != 1 || len(p.got) != told {
		t.Errorf("it has taken %d, and was told %+v", w.taken, p.got[told:])
	}
}

package signalling

import (
	"testing"
	"time"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

func TestTheStoreDatesATokenOnlyForASessionThatMayBeAlive(t *testing.T) {
	w := readyWorld(t)
	first := w.join(w.token("ada"), "")
	if w.run(restateEvery + time.Second); w.Date().Sub(w.alive) > time.Second {
		t.Fatalf("at %v a connected session was last alive at %v", w.Date(), w.alive)
	}
	before := w.alive

	w.outcome = session.ErrEnded
	w.join(w.token("ada"), first.resume).want(1, protocol.Ended)
	if w.run(time.Second); !w.alive.Equal(before) {
		t.Error("an ended session is said to be alive")
	}

	w.outcome = session.ErrNoQuorum
	refused := w.join(w.token("ada"), first.resume)
	if !w.resumedAt.Equal(w.Date()) || !w.alive.Equal(w.Date()) || refused.got[len(refused.got)-1].Type != protocol.ResumeToken {
		t.Errorf("at %v a resume out of its cell's reach is dated %v, and its token %v", w.Date(), w.resumedAt, w.alive)
	}
}

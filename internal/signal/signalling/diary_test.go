package signalling

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/inspect"
	"trunkline/internal/store/session"
)

type lateDiary struct {
	noDiary
	tooLate bool
}

func (d *lateDiary) TooLate() { d.tooLate = true }

func TestOnlyAResumeThatIsRefusedAsEndedCameTooLate(t *testing.T) {
	for _, outcome := range []error{nil, session.ErrNoQuorum, session.ErrEnded} {
		w, store := resumingWorld(t, session.State{Meeting: "m"})
		diary := new(lateDiary)
		w.node.config.Visit = func(inspect.Arrival) inspect.Diary { return diary }
		w.join(w.token("ada"), "stored")
		store.resumed(store.saved, outcome)
		w.run(0)
		store.events.Fenced(session.ErrEnded)
		if w.run(0); diary.tooLate != errors.Is(outcome, session.ErrEnded) {
			t.Errorf("the resume's outcome was %v, and it came too late: %t", outcome, diary.tooLate)
		}
	}
}

func (*resumingStore) Arrive(_ cluster.RelayID, at time.Time) (cluster.RelayID, time.Time) {
	return 0, at
}

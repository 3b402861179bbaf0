package signalling

import (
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

func TestOnlyAResumeThatNoMajorityConfirmedCameTooLate(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		w, store := resumingWorld(t, session.State{Meeting: "m"})
		diary := new(lateDiary)
		w.node.config.Visit = func(inspect.Arrival) inspect.Diary { return diary }
		w.join(w.token("ada"), "stored")
		if confirmed {
			store.finish()
			store.events.Fenced(session.ErrEnded)
		} else {
			store.resumed(session.State{}, session.ErrEnded)
		}
		if w.run(0); diary.tooLate == confirmed {
			t.Errorf("confirmed: %t, and too late: %t", confirmed, diary.tooLate)
		}
	}
}

func (*resumingStore) Arrive(_ cluster.RelayID, at time.Time) (cluster.RelayID, time.Time) {
	return 0, at
}

package signalling

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/store/session"
	"trunkline/protocol"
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

func (s *resumingStore) Rebegin(at time.Time) { s.began = at }

func TestAClientSoonHoldsTheDateAtWhichItsRecordGoesOn(t *testing.T) {
	w, store := resumingWorld(t, session.State{Meeting: "m"})
	var arrival inspect.Arrival
	w.node.config.Visit = func(a inspect.Arrival) inspect.Diary {
		arrival = a
		return noDiary{}
	}
	p := w.join(w.token("ada"), "stored")
	arrival.Rebegin(epoch)
	store.finish()
	w.run(sweepInterval)
	if last := p.got[len(p.got)-1]; !store.began.Equal(epoch) || last.Type != protocol.ResumeToken {
		t.Errorf("the session began at %v, and the client last got %+v", store.began, last)
	}
}

func TestAProgramIsRecordedAsOneUnlessItIsInTheAudience(t *testing.T) {
	for role, want := range map[protocol.Role]protocol.Role{protocol.Speaker: inspect.Program, protocol.Captioner: inspect.Program, protocol.Audience: protocol.Audience} {
		w, _ := resumingWorld(t, session.State{Meeting: "m"})
		var got protocol.Role
		w.node.config.Visit = func(a inspect.Arrival) inspect.Diary {
			got = a.Role
			return noDiary{}
		}
		entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "feed", Role: role, Expires: w.Date().Add(time.Minute)}))
		if w.joinWith(protocol.Message{Token: entry, Resume: "stored", Program: true}); got != want {
			t.Errorf("a %s is recorded as %q", role, got)
		}
	}
}

type connectedDiary struct {
	noDiary
	connected bool
}

func (d *connectedDiary) Connected() { d.connected = true }

func TestAGuestsVisitNotesThatItsMediaCameUpInTime(t *testing.T) {
	for _, late := range []bool{false, true} {
		w, diary := readyWorld(t), new(connectedDiary)
		w.node.config.Visit = func(inspect.Arrival) inspect.Diary { return diary }
		must(w.play("hall"))
		if late {
			w.attachment.Lost(protocol.TimedOut, errors.New("no packet came"))
		}
		w.attachment.Connected()
		if w.run(0); diary.connected == late {
			t.Errorf("it had closed first: %t, and its diary says connected: %t", late, diary.connected)
		}
	}
}

package signalling

import (
	"testing"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// slowStore finishes a resume and an end when it is told to.
type slowStore struct {
	record
	resumed func(session.State, error)
	ended   func(error)
}

func (s *slowStore) Create(string, session.Events) Session { return s }

func (s *slowStore) Resume(_, _ string, _ session.Events, done func(session.State, error)) (Session, error) {
	s.resumed = done
	return s, nil
}

func (s *slowStore) End(done func(error)) { s.ended = done }

func TestAViewBetweenAResumeAndALeaveIsNotAcknowledgedUnsaved(t *testing.T) {
	w := readyWorld(t)
	first := w.join(w.token("ada"), "")
	store := &slowStore{record: record{world: w}}
	w.node.config.Sessions = store
	p := w.join(w.token("ada"), first.resume)
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: &protocol.View{Version: 2}}})
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Leave, ID: 3}})
	store.resumed(session.State{View: protocol.View{Version: 1}}, nil)
	w.run(0)
	store.ended(session.ErrNoQuorum)
	w.run(0)
	p.want(2, protocol.NoQuorum)
	p.want(3, protocol.NoQuorum)
}

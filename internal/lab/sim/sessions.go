package sim

import (
	"encoding/binary"
	"strconv"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/quorum"
	"trunkline/internal/store/session"
)

// sessionStore stands in for session.Store, the driver of the process's quorum.Node.
type sessionStore struct{ *process }

// ticket is what a resume token stands for. The token is its index in world.tickets.
type ticket struct {
	key     quorum.Key
	counter uint32
	cell    quorum.Cell
}

// heldSession stands in for session.Session.
type heldSession struct {
	*process
	ticket
	token  string
	holder *quorum.Holder
}

func (p sessionStore) Create(meeting string, events session.Events) signalling.Session {
	t := ticket{counter: 1, cell: p.sessions.Cell()}
	binary.BigEndian.PutUint64(t.key[:], p.host.random.Uint64())
	return p.hold(t, p.sessions.Create(p.now(), t.key, (&session.State{Meeting: meeting}).Value(), forQuorum(events)))
}

func (p sessionStore) Resume(token, _ string, events session.Events, done func(session.State, error)) (signalling.Session, error) {
	t := p.host.tickets[must(strconv.Atoi(token))]
	t.counter++
	return p.hold(t, p.sessions.Resume(p.now(), t.key, t.cell, t.counter, forQuorum(events), withState(done))), nil
}

func (p sessionStore) hold(t ticket, holder *quorum.Holder) *heldSession {
	w := p.host.world
	w.tickets = append(w.tickets, t)
	return &heldSession{p.process, t, strconv.Itoa(len(w.tickets) - 1), holder}
}

func (s *heldSession) ID() session.ID      { return s.key }
func (s *heldSession) Token() string       { return s.token }
func (s *heldSession) Incarnation() uint32 { return s.counter }
func (s *heldSession) InUse()              { s.holder.InUse() }
func (s *heldSession) Detach()             { s.sessions.Detach(s.holder) }

func (s *heldSession) Write(state session.State, done func(error)) {
	s.sessions.Write(s.now(), s.holder, state.Value(), func(_ quorum.Value, err error) { done(err) })
}

func (s *heldSession) Recall(done func(session.State, error)) {
	s.sessions.Recall(s.now(), s.holder, withState(done))
}

func (s *heldSession) End(done func(error)) {
	s.sessions.End(s.now(), s.holder, func(_ quorum.Value, err error) { done(err) })
}

func forQuorum(events session.Events) quorum.Events {
	return quorum.Events{Found: func(value quorum.Value) { events.Found(must(session.StateOf(value))) }, Fenced: events.Fenced}
}

func withState(done func(session.State, error)) quorum.Done {
	return func(value quorum.Value, err error) {
		held, _ := session.StateOf(value) // a failure has no value
		done(held, err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

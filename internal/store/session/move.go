package session

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// reviewEvery is how often sessions are looked at for a record that should move.
const reviewEvery = time.Second

// Reload takes a changed cluster file.
func (s *Store) Reload(layout *cluster.Layout, keys []cluster.Key) {
	s.keys.Store(new(deriveTokenKeys(keys)))
	s.do(func(now mono.Time) { s.node.Reload(now, layout) })
}

// review moves the sessions whose records are no longer good enough.
func (s *Store) review(now mono.Time) {
	var due []*Session
	shouldMove := s.node.ShouldMove()
	for session := range s.held {
		if session.successor == nil && (shouldMove(session.holder) || session.shouldReplace(now)) {
			due = append(due, session)
		}
	}
	slices.SortFunc(due, func(a, b *Session) int { // so that a simulation repeats itself
		return cmp.Or(bytes.Compare(a.claims.record[:], b.claims.record[:]), cmp.Compare(a.claims.counter, b.claims.counter))
	})
	for _, session := range due {
		session.startMove(now)
	}
}

func (s *Session) shouldReplace(now mono.Time) bool {
	return s.events.Replaced != nil && s.store.node.ShouldReplace(now, s.holder)
}

// move is the copying of a session to another record.
type move struct {
	target claims
	latest func(*quorum.Holder) (value quorum.Value, version uint64, ok bool)
	finish func(now mono.Time, target claims)
}

func (s *Session) startMove(now mono.Time) {
	m := move{latest: (*quorum.Holder).Settled, finish: s.finishMove}
	if s.shouldReplace(now) {
		m = move{latest: (*quorum.Holder).Stated, finish: s.replace}
	}
	value, _, ok := m.latest(s.holder)
	if !ok {
		return
	}
	s.mu.Lock()
	m.target = s.claims
	s.mu.Unlock()
	target := &m.target
	target.cell = s.store.node.CellForCopies()
	target.record = s.store.recordKey()
	s.successor = s.store.node.Create(now, target.record, target.cell, value, s.quorumEvents())
	s.store.node.Name(s.successor, target.id, target.counter)
	s.copyOver(now, m)
}

// copyOver saves the session's latest write in the copy, until that is still the latest when it is saved.
func (s *Session) copyOver(now mono.Time, m move) {
	node, successor := s.store.node, s.successor
	value, copied, _ := m.latest(s.holder)
	node.Write(now, successor, value, func(_ quorum.Value, err error) {
		s.store.do(func(now mono.Time) {
			switch _, latest, ok := m.latest(s.holder); {
			case s.successor != successor:
			case err != nil || !ok:
				node.Detach(successor)
				s.successor = nil
			case latest != copied:
				s.copyOver(now, m)
			default:
				m.finish(now, m.target)
			}
		})
	})
}

// replace offers the copy to the client as a new session.
func (s *Session) replace(now mono.Time, target claims) {
	former := s.holder
	s.holder, s.successor = s.successor, nil
	s.store.node.Replace(now, former, s.holder)
	s.mu.Lock()
	s.claims.replaced, s.claims.record, s.claims.cell = true, target.record, target.cell
	s.mu.Unlock()
	s.events.Replaced()
}

// finishMove ends the former record. A client that has missed its new token resumes there, and is led on.
func (s *Session) finishMove(now mono.Time, target claims) {
	node, former := s.store.node, s.holder
	s.holder, s.successor = s.successor, nil
	moved := false
	node.Forward(now, former, s.holder, func() {
		moved = true
		s.moveTo(target.record, target.cell)
	}, func(_ quorum.Value, err error) {
		if _, held := s.store.held[s]; held && moved && errors.Is(err, ErrSuperseded) { // such a resume came first
			s.quorumEvents().Fenced(err)
		}
	})
	node.Detach(former)
}

func (s *Session) moveTo(record quorum.Key, cell quorum.Cell) {
	s.mu.Lock()
	s.claims.record, s.claims.cell = record, cell
	s.mu.Unlock()
	if s.events.Moved != nil {
		s.events.Moved()
	}
}

// release gives up a copy that is being saved, which no token names.
func (s *Session) release() {
	if s.successor != nil {
		s.store.node.Detach(s.successor)
		s.successor = nil
	}
	delete(s.store.held, s)
}

package session

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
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
		if session.successor == nil && shouldMove(session.holder) {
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

func (s *Session) startMove(now mono.Time) {
	value, _, ok := s.holder.Settled()
	if !ok {
		return
	}
	s.mu.Lock()
	target := s.claims
	s.mu.Unlock()
	target.cell = s.store.node.CellForCopies()
	target.record = s.store.recordKey()
	s.successor = s.store.node.Create(now, target.record, target.cell, value, s.quorumEvents())
	s.store.node.Name(s.successor, target.id, target.counter)
	s.copyOver(now, target)
}

// copyOver saves the session's latest write in the copy, until that is still the latest when it is saved.
func (s *Session) copyOver(now mono.Time, target claims) {
	node, successor := s.store.node, s.successor
	value, copied, _ := s.holder.Settled()
	node.Write(now, successor, value, func(_ quorum.Value, err error) {
		s.store.do(func(now mono.Time) {
			switch _, latest, ok := s.holder.Settled(); {
			case s.successor != successor:
			case err != nil || !ok:
				node.Detach(successor)
				s.successor = nil
			case latest != copied:
				s.copyOver(now, target)
			default:
				s.finishMove(now, target)
			}
		})
	})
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

package session

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// reviewEvery is how often sessions are looked at for a cell that they have outgrown, or a void record.
	reviewEvery = time.Second
	// formerSpan is how long a session's former record is still held. A client that has not had its
	// new token by then has lost its connection, and the record's lease is its time to resume.
	formerSpan = 30 * time.Second
)

// move is a session's way from one record to another. It belongs to the store's goroutine.
type move struct {
	copy    *quorum.Holder // while it is being saved
	formers []former       // oldest first
}

// former is a record that the session has moved out of.
type former struct {
	holder *quorum.Holder
	until  mono.Time
}

// Reload takes a changed cluster file.
func (s *Store) Reload(layout *cluster.Layout, keys []cluster.Key) {
	s.keys.Store(new(deriveTokenKeys(keys)))
	s.do(func(now mono.Time) { s.node.Reload(now, layout) })
}

// review moves the sessions whose records are no longer good enough.
func (s *Store) review(now mono.Time) {
	outgrown := map[quorum.Cell]bool{}
	var due []*Session
	for session := range s.held {
		cell := session.claims.cell
		if _, judged := outgrown[cell]; !judged {
			outgrown[cell] = s.node.Outgrown(cell)
		}
		if outgrown[cell] || session.holder.Lost() || len(session.move.formers) > 0 {
			due = append(due, session)
		}
	}
	slices.SortFunc(due, func(a, b *Session) int { // so that a simulation repeats itself
		return cmp.Or(bytes.Compare(a.claims.record[:], b.claims.record[:]), cmp.Compare(a.claims.counter, b.claims.counter))
	})
	for _, session := range due {
		m := &session.move
		for len(m.formers) > 0 && now >= m.formers[0].until {
			s.node.Detach(m.formers[0].holder)
			m.formers = slices.Delete(m.formers, 0, 1)
		}
		if m.copy == nil && (outgrown[session.claims.cell] || session.holder.Lost()) {
			session.startMove(now)
		}
	}
}

func (s *Session) startMove(now mono.Time) {
	value, _, ok := s.holder.Settled()
	if !ok {
		return
	}
	target := s.claims
	target.record, target.cell = s.store.newKey(), s.store.node.Cell()
	s.move.copy = s.store.node.Create(now, target.record, value, s.quorumEvents())
	s.copyOver(now, target)
}

// copyOver saves the session's latest write in the copy, until that is still the latest when it is saved.
func (s *Session) copyOver(now mono.Time, target claims) {
	node, successor := s.store.node, s.move.copy
	value, copied, _ := s.holder.Settled()
	node.Write(now, successor, value, func(_ quorum.Value, err error) {
		s.store.do(func(now mono.Time) {
			switch _, latest, ok := s.holder.Settled(); {
			case s.move.copy != successor:
			case err != nil || !ok:
				node.Detach(successor)
				s.move.copy = nil
			case latest != copied:
				s.copyOver(now, target)
			default:
				s.finishMove(now, target)
			}
		})
	})
}

// finishMove keeps the former record too: a client may resume with the old token, which must fence this relay.
func (s *Session) finishMove(now mono.Time, target claims) {
	old := s.holder
	s.holder, s.move = s.move.copy, move{formers: append(s.move.formers, former{old, now.Add(formerSpan)})}
	s.mu.Lock()
	s.claims.record, s.claims.cell = target.record, target.cell
	s.mu.Unlock()
	if s.events.Moved != nil {
		s.events.Moved()
	}
	old.HandOver()
}

// release gives up the records other than the session's own. One that has ended must not resume from them.
func (s *Session) release(now mono.Time, ended bool) {
	others := s.move.formers
	if s.move.copy != nil {
		others = append(others, former{holder: s.move.copy})
	}
	for _, other := range others {
		if ended {
			s.store.node.End(now, other.holder, func(quorum.Value, error) {})
		}
		s.store.node.Detach(other.holder)
	}
	s.move = move{}
	delete(s.store.held, s)
}

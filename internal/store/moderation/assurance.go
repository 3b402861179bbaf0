package moderation

import (
	"context"
	"strings"
	"time"

	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// What is cut, hidden or deleted must not be served by a relay that has missed the decision. So a relay serves a meeting's
// recordings only under a lease, which runs from the start of a linearizable read. Such a decision is answered once every
// relay has it, or else when their leases are over. One of two voters needs no lease, since nothing is decided without it.

const (
	assuredFor = 3 * time.Second
	// renewAfter lets a relay that has viewers renew its lease before they need it.
	renewAfter = time.Second
)

// assurance is a meeting's lease.
type assurance struct {
	since   mono.Time
	reading bool
	waiting []chan<- error
}

// Assure returns nil at an instant when this relay has every decision that has been answered as withholding a recording of a meeting.
func (s *Store) Assure(ctx context.Context, meeting string) error {
	result := make(chan error, 1)
	if s.lease(meeting, result) {
		return nil
	}
	return s.await(ctx, result, ErrUnavailable)
}

// Assured is Assure that does not wait. After false, ask again.
func (s *Store) Assured(meeting string) bool { return s.lease(meeting, nil) }

// lease reports whether one holds, and renews it. If none does, result gets the renewal's outcome, unless it is nil.
func (s *Store) lease(meeting string, result chan<- error) bool {
	renew := false
	s.mu.Lock()
	now, a := s.driver.Now(), s.assured[meeting]
	if s.decisions.MissesNothing() && s.ledger.Knows(now, meeting) {
		s.mu.Unlock()
		return true
	}
	if a == nil {
		a = new(assurance)
		s.assured[meeting] = a
	}
	if !a.reading && (a.since == 0 || now.Sub(a.since) >= renewAfter) {
		a.reading, renew = true, true
	}
	holds := a.holds(now) && s.ledger.Knows(now, meeting)
	switch {
	case holds || result == nil:
	case a.reading:
		a.waiting = append(a.waiting, result)
	default:
		result <- errUnfetched
	}
	s.mu.Unlock()
	if renew {
		s.Refresh(meeting, func(err error) { s.do(func(end mono.Time) { s.renewed(end, meeting, now, err) }) })
	}
	return holds
}

func (a *assurance) holds(now mono.Time) bool { return a.since != 0 && now.Sub(a.since) < assuredFor }

// renewed needs the lock.
func (s *Store) renewed(now mono.Time, meeting string, began mono.Time, err error) {
	a := s.assured[meeting]
	if err == nil {
		a.since = began
	}
	if err == nil && !a.holds(now) {
		err = ErrUnavailable
	}
	for _, result := range a.waiting {
		result <- err
	}
	a.reading, a.waiting = false, nil
	s.at(now.Add(assuredFor), func(now mono.Time) {
		if a := s.assured[meeting]; a != nil && !a.reading && !a.holds(now) {
			delete(s.assured, meeting)
		}
	})
}

// withholds reports whether a write takes some of a recording from its viewers, or an event from its organiser.
func withholds(w ledger.Write) bool {
	is := func(kind noteKind) bool { return strings.HasPrefix(w.Participant, string(kind)) }
	return w.Topic == ledger.RecordingDeleted && (is(deleted) || is(edited) && w.Yes || (is(published) || is(filed)) && !w.Yes)
}

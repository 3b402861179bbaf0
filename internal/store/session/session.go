// Package session keeps attendees' sessions on the disks of several relays. Package quorum holds
// the protocol, and docs/sessions.md says what it survives.
//
// Every method may be called from any goroutine, and none but Open and Close blocks. Callbacks run
// one at a time on the store's loop, in the order of the calls on each session, and must not
// block. Until the store is closed, each done callback is called exactly once, within 2.5 s.
// Any callback may be nil.
package session

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// ID names a session. It stays the same when the session resumes.
type ID = quorum.Key

// Why a call failed. Test with errors.Is.
var (
	// ErrNoQuorum leaves the session usable, and a refused write is still saved when it can be.
	ErrNoQuorum   = quorum.ErrNoQuorum
	ErrSuperseded = quorum.ErrSuperseded
	ErrEnded      = quorum.ErrEnded
	ErrLost       = quorum.ErrLost // which is an ErrEnded
	ErrTooLarge   = quorum.ErrTooLarge
	ErrBadToken   = errors.New("the resume token was not issued by this cluster for this meeting and participant")
)

// Reason is what to tell a client of an error from this package.
func Reason(err error) protocol.Reason {
	switch {
	case errors.Is(err, ErrSuperseded):
		return protocol.Superseded
	case errors.Is(err, ErrEnded):
		return protocol.Ended
	case errors.Is(err, ErrTooLarge):
		return protocol.BadRequest
	case errors.Is(err, ErrBadToken):
		return protocol.BadToken
	default:
		return protocol.NoQuorum
	}
}

// Events say who holds a session, and are what they are told unasked.
type Events struct {
	// Holder has their names. The session's tokens then serve only somebody who has the first.
	Holder []string
	// Date is that of the join. See Alive.
	Date time.Time
	// Saved is the last version of the view that a resume's client has had acknowledged, if it says. No lower one is found.
	Saved uint64
	// Found gives a resumed session's newest reachable state, so that media need not wait for the
	// acknowledgement. It comes before a resume succeeds, may come again with a newer state, and may
	// come after ErrNoQuorum.
	Found func(State)
	// Confirmed gives the state that a resumed session goes on from: no acknowledged one is newer. It too may come after ErrNoQuorum.
	Confirmed func(State)
	// Fenced says that the session has resumed elsewhere (ErrSuperseded) or is over (ErrEnded).
	// It does not come after End or Detach has taken effect.
	Fenced func(error)
	// Moved says that the session is now saved in another record. Its client must get the new Token
	// before the outcome of any call that finishes later.
	Moved func()
}

func (s *Session) quorumEvents() quorum.Events {
	e := s.events
	return quorum.Events{
		Lost:      func() { s.store.do(func(now mono.Time) { s.store.reviewAt = now }) },
		Followed:  s.moveTo,
		Found:     tellState(e.Found),
		Confirmed: tellState(e.Confirmed),
		Fenced: func(err error) {
			if e.Fenced != nil {
				e.Fenced(err)
			}
		},
	}
}

// Session is one connection's hold on a session. It must be given up with Detach.
type Session struct {
	store  *Store
	events Events

	mu     sync.Mutex // guards what changes in claims; only the store's goroutine changes the record and cell
	claims claims

	// These belong to the store's goroutine.
	holder    *quorum.Holder
	successor *quorum.Holder // a copy in another record, while it is being saved
}

// Create starts a session. Its join is acknowledged by its first Write.
func (s *Store) Create(meeting string, events Events) *Session {
	session := &Session{store: s, events: events, claims: claims{counter: 1, cell: *s.cell.Load(), meeting: meeting}}
	session.claims.handTo(events.Holder)
	if !events.Date.IsZero() {
		session.Alive(events.Date)
	}
	session.claims.id = s.recordKey()
	session.claims.record = session.claims.id
	first := (&State{Meeting: meeting}).Value()
	s.do(func(now mono.Time) {
		session.holder = s.node.Create(now, session.claims.record, session.claims.cell, first, session.quorumEvents())
		s.node.Name(session.holder, session.claims.id, 1)
		s.held[session] = struct{}{}
	})
	return session
}

// Resume takes over the session that a token names, which fences its old home. It fails at once only
// with ErrBadToken. The session can be used before done is called.
func (s *Store) Resume(token, meeting string, events Events, done func(State, error)) (*Session, error) {
	c, err := s.open(token, meeting, events.Holder)
	if err != nil {
		return nil, err
	}
	c.counter++
	session := &Session{store: s, events: events, claims: c}
	stayed := c.alive != 0 && events.Date.Sub(time.UnixMilli(int64(c.alive))).Abs() <= quorum.Lease
	s.do(func(now mono.Time) {
		session.holder = s.node.Resume(now, c.record, c.cell, c.counter, session.quorumEvents(), withState(done))
		session.holder.AtLeast(max(events.Saved, c.saved))
		if stayed {
			session.holder.Stayed()
		}
		s.node.Name(session.holder, c.id, c.counter)
		s.held[session] = struct{}{}
	})
	return session, nil
}

// IDOf returns the session that a resume token names.
func (s *Store) IDOf(token string) (id ID, genuine bool) {
	c, err := s.keys.Load().verify(token)
	return c.id, err == nil
}

// ID returns the session's id.
func (s *Session) ID() ID { return s.claims.id }

// Token returns the resume token for this connection's Answer.
func (s *Session) Token() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.store.keys.Load().sign(&s.claims)
}

// Arrive has the session's tokens name this relay. It returns the one that the last token named, or zero, and the date of the first Arrive.
func (s *Session) Arrive(relay cluster.RelayID, date time.Time) (previous cluster.RelayID, began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.claims
	previous, c.relay, c.began = c.relay, relay, cmp.Or(c.began, uint64(date.UnixMilli()))
	return previous, time.UnixMilli(int64(c.began))
}

// Rebegin has the session's tokens state another date than that of the first Arrive.
func (s *Session) Rebegin(date time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims.began = uint64(date.UnixMilli())
}

// Alive has the session's tokens state that its client is connected at this date. For a Lease from then they resume
// it though its record has run out in a cut, or has been lost.
func (s *Session) Alive(date time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims.alive = uint64(date.UnixMilli())
}

// Reached has the session's tokens state a version of its view that has been saved. They then find no lower one, as with Events.Saved.
func (s *Session) Reached(version uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims.saved = max(s.claims.saved, version)
}

// ServedBy has the session's tokens name the process that sends all its media, or none. It returns the one that they named before.
func (s *Session) ServedBy(process uint64) (previous uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previous, s.claims.process = s.claims.process, process
	return previous
}

// Carry has the session's tokens state a hand, which so keeps its place where it cannot be saved. It returns the one that they stated before.
func (s *Session) Carry(hand Hand) (previous Hand) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previous, s.claims.hand = s.claims.hand, hand
	return previous
}

// Bind has the session's tokens state its terms, and reports whether they stated others before.
func (s *Session) Bind(terms Terms) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed, s.claims.terms = terms != s.claims.terms, terms
	return changed
}

// Seed is what the ids of the session's sources are made from.
func (s *Session) Seed() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claims.draw == 0 {
		return string(s.claims.id[:])
	}
	return string(append(s.claims.id[:], s.claims.draw))
}

// Redraw gives the session another Seed, which its tokens then state.
func (s *Session) Redraw() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims.draw++
}

// Terms are those that a token states. It fails as Resume does.
func (s *Store) Terms(token, meeting string, holder []string) (Terms, error) {
	c, err := s.open(token, meeting, holder)
	return c.terms, err
}

func (s *Store) open(token, meeting string, holder []string) (claims, error) {
	c, err := s.keys.Load().verify(token)
	if err != nil || c.meeting != meeting || !c.handTo(holder) {
		return claims{}, ErrBadToken
	}
	return c, nil
}

// Incarnation is 1 for a new session, and otherwise one more than that of the token that resumed it.
func (s *Session) Incarnation() uint32 { return s.claims.counter }

// Write saves the session's whole state. One whose view has a lower version than the saved one is
// refused with ErrSuperseded, and the session goes on.
func (s *Session) Write(state State, done func(error)) {
	s.store.enqueue(task{session: s, value: state.Value(), done: withoutState(done)})
}

// Recall gives the state that a majority has on disk.
func (s *Session) Recall(done func(State, error)) {
	s.store.do(func(now mono.Time) { s.store.node.Recall(now, s.holder, withState(done)) })
}

// InUse says that the client is known to have had the Token, so its earlier tries to resume were given up.
// Until then this one does not displace another that had the same token.
func (s *Session) InUse() { s.store.do(func(now mono.Time) { s.store.node.InUse(now, s.holder) }) }

// Hasten says that the client plays what a resume finds, which may be old, until it is answered. So the resume is
// refused early if no path leads to a majority.
func (s *Session) Hasten() { s.store.do(func(now mono.Time) { s.store.node.Hasten(now, s.holder) }) }

// End ends the session for good.
func (s *Session) End(done func(error)) {
	s.store.do(func(now mono.Time) {
		s.release()
		s.store.node.End(now, s.holder, withoutState(done))
	})
}

// Detach says that the connection is gone. The session can resume until its lease runs out.
func (s *Session) Detach() {
	s.store.do(func(mono.Time) {
		s.release()
		s.store.node.Detach(s.holder)
	})
}

func tellState(tell func(State)) func(quorum.Value) {
	return func(value quorum.Value) {
		if state, err := StateOf(value); err == nil && tell != nil {
			tell(state)
		}
	}
}

func withState(done func(State, error)) quorum.Done {
	return func(value quorum.Value, err error) {
		switch {
		case done == nil:
		case err != nil:
			done(State{}, err)
		default:
			done(StateOf(value))
		}
	}
}

func withoutState(done func(error)) quorum.Done {
	return func(_ quorum.Value, err error) {
		if done != nil {
			done(err)
		}
	}
}

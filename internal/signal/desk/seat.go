package desk

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/edge/shard"
	"trunkline/internal/signal/token"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// replyTimeout bounds a request that waits for a resume and then for a write, each of which the
// store bounds alone. Every request must be answered within 3 s, round trip and TCP repairs included.
const replyTimeout = 2350 * time.Millisecond

// seat is a connection's session. Its conn's mutex guards it.
type seat struct {
	conn    *conn
	session *session.Session
	media   *shard.Client
	uplinks []rtc.Section

	claims               token.Claims
	standing             moderation.Standing
	standby              bool   // it may state publications while in the audience
	lowerHand, hideHands func() // nil unless its hand is raised, or it is told of hands
	// rulings counts a host's requests that await their reply. The farewell of a closed connection follows them.
	rulings  int
	farewell *refusal

	// state is what the client has asked for, saved or not. Its publications have no ids.
	state session.State
	// whole says that state was restated or has taken in what the session held, so saving it loses nothing.
	whole bool
	// published says that this connection has stated its publications.
	published bool
	// unsaved marks a new session of which nothing has been acknowledged. Its sources end with its connection.
	unsaved  atomic.Bool
	resuming bool
	leaving  bool
	// A client that asked to linger is superseded, and not closed, when its session resumes elsewhere during a drain.
	linger, superseded bool
	// waiting are the acknowledgements that depend on a resume, or have less time than the store takes.
	waiting []*protocol.Message
	joinAck *protocol.Message
}

// begin applies what a join states.
func (s *seat) begin(join *protocol.Message) {
	if join.View != nil {
		s.show(*join.View)
	}
	if len(join.Publish) > 0 {
		s.publish(join.Publish)
	}
	s.whole = join.Resume == "" || (join.View != nil && (s.published || len(s.uplinks) == 0))
	s.resuming, s.joinAck = join.Resume != "", &protocol.Message{Type: protocol.Ack, ID: join.ID}
	s.unsaved.Store(!s.resuming)
	s.save(s.joinAck)
}

func (s *seat) show(view protocol.View) {
	s.state.View = view
	s.media.SetView(view)
}

func (s *seat) publish(publications []protocol.Publication) {
	s.published, s.state.Publications = true, nil
	for _, p := range publications {
		s.state.Publications = append(s.state.Publications, protocol.Publication{MID: p.MID, Kind: p.Kind})
	}
	s.media.Publish(allowed(s.standing, s.identify(publications)))
}

// save sends ack once the present state is on a majority's disks, or else a refusal.
func (s *seat) save(ack *protocol.Message) {
	held := s.conn.held()
	wait := func() {
		s.waiting = append(s.waiting, ack)
		time.AfterFunc(replyTimeout-held, func() { s.settle([]*protocol.Message{ack}, session.ErrNoQuorum) })
	}
	switch {
	case s.resuming:
		wait()
	case s.whole && held > 0:
		wait()
		s.session.Write(s.state, func(err error) { s.settle([]*protocol.Message{ack}, err) })
	case s.whole:
		s.session.Write(s.state, func(err error) { s.reply(ack, err) })
	default:
		s.conn.reply(ack, session.ErrNoQuorum)
	}
}

// found starts media from the newest state in reach, which a majority may not have confirmed yet.
func (s *seat) found(held session.State) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.adopt(held)
}

func (s *seat) adopt(held session.State) {
	s.whole = true
	if s.conn.closed || s.leaving {
		return
	}
	if replaces(&held.View, &s.state.View) && !sameView(&held.View, &s.state.View) {
		s.show(held.View)
	}
	if !s.published && len(held.Publications) > 0 && s.checkPublications(held.Publications) == nil {
		s.publish(held.Publications)
		s.published = false // a newer state may yet be found
	}
}

// resumed is the outcome of a resume. The requests that waited for it need a write only if they
// changed something.
func (s *seat) resumed(held session.State, err error) {
	if errors.Is(err, session.ErrEnded) || errors.Is(err, session.ErrSuperseded) {
		s.fenced(err)
	}
	s.conn.mu.Lock()
	s.resuming = false
	acks, saving := slices.Clone(s.waiting), false
	if err == nil && !s.conn.closed {
		s.adopt(held)
		s.joinAck.View, s.joinAck.Publish = &held.View, s.identify(s.state.Publications)
		saving = !s.leaving && (!sameView(&s.state.View, &held.View) || !slices.Equal(s.state.Publications, held.Publications))
	}
	if saving {
		s.session.Write(s.state, func(err error) { s.settle(acks, err) })
	}
	s.conn.mu.Unlock()
	if !saving {
		s.settle(acks, err)
	}
}

// settle replies to those of acks that are still waiting.
func (s *seat) settle(acks []*protocol.Message, err error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	for _, ack := range acks {
		if i := slices.Index(s.waiting, ack); i >= 0 {
			s.waiting = slices.Delete(s.waiting, i, i+1)
			s.reply(ack, err)
		}
	}
}

// connected is told when media is up, which shows that the client has had its answer. It needs no lock.
func (s *seat) connected() {
	s.session.InUse()
	s.conn.desk.connected(s.conn)
}

// moved gives the client the token of its session's new cell, ahead of any acknowledgement from there.
func (s *seat) moved() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.conn.outbox.send(&protocol.Message{Type: protocol.ResumeToken, Resume: s.conn.desk.sealResume(s.session.Token(), s.claims)})
}

// fenced ends a connection whose session has ended, or has resumed elsewhere.
func (s *seat) fenced(err error) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.superseded = s.lingers(err); !s.leaving && !s.superseded {
		s.conn.closeLocked(storeRefusal(err))
	}
}

// vacate lets go of media and of the session, when the connection closes.
func (s *seat) vacate(why *refusal) {
	if why != nil {
		for _, ack := range s.waiting {
			s.conn.refuse(ack.ID, why)
		}
	}
	s.waiting, s.farewell = nil, why
	s.setHand(false)
	s.watchHands(false)
	if !s.leaving {
		s.media.Detach(s.unsaved.Load() || s.standing.Barred != "" || why != nil && why.reason == protocol.Ended)
	}
	s.session.Detach()
}

// reply tells the outcome of a write. It needs no lock.
func (s *seat) reply(ack *protocol.Message, err error) {
	if err == nil {
		s.unsaved.Store(false)
	}
	s.conn.reply(ack, err)
}

// reply sends ack, or a refusal in its place if the store gave an error. It needs no lock.
func (c *conn) reply(ack *protocol.Message, err error) {
	if err != nil {
		c.refuse(ack.ID, storeRefusal(err))
		return
	}
	c.outbox.send(ack)
}

func storeRefusal(err error) *refusal { return &refusal{session.Reason(err), err.Error()} }

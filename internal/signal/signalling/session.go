package signalling

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// clientSession is a connection's hold on its session.
type clientSession struct {
	node    *Node
	conn    *Conn
	record  Session
	seed    string // the record's, at the join
	media   Media
	uplinks []rtc.Section
	diary   inspect.Diary

	claims      token.Claims
	standing    moderation.Standing
	standby     bool // it may state publications while in the audience
	program     bool
	withheld    withheld
	goingOffAir int // moves backstage that the shard has yet to make
	listing     listing
	hosting     hosting
	seating     seating
	hand        hand
	finding     bool
	member      *activity.Member // nil unless it follows
	claimed     uint64           // a generation that only its token has told of
	// rulings counts a host's requests that await their reply. The farewell of a closed connection follows them.
	// So does the refusal of what it has cut short, at which a client would hang up.
	rulings  int
	farewell *refusal
	cutShort []pendingAck

	// entitled is the date of its resume tokens.
	entitled  time.Time
	restateAt mono.Time

	// state is what the client has asked for, saved or not. Its publications have no ids.
	state        session.State
	savedVersion uint64 // of its view, at the last write that succeeded
	// whole says that state is a new session's, or has taken in what a majority held, so saving it loses nothing.
	whole bool
	// These say that this connection has stated its view, and its publications.
	viewed, published bool
	// mayHaveSent says that sources of an earlier connection may still be listed.
	mayHaveSent, sentScreenSound bool
	answeredAt                   mono.Time
	resuming                     bool
	mediaUp                      bool
	leaving                      bool
	// A client that asked to linger is superseded, and not closed, when its session resumes elsewhere during a drain, or as asked.
	linger, superseded bool
	// See sendAway.
	overlapsUntil mono.Time
	sentAway      bool
	// waiting are the acknowledgements that depend on the store, oldest first.
	waiting []pendingAck
	joinAck *protocol.Message
	// joined is the state as the join had it, and joinPublished says whether that had publications.
	joined        session.State
	joinPublished bool
}

// pendingAck is an acknowledgement that waits for the store.
type pendingAck struct {
	request
	view   *protocol.View // if it is for one
	anyway bool           // it is sent also if the save fails
}

// begin applies what a join states.
func (s *clientSession) begin(join request) {
	if join.View != nil {
		s.viewed = true
		s.show(*join.View)
	}
	if join.Publish != nil {
		s.publish(join.Publish)
	}
	s.joined, s.joinPublished = s.state, s.published
	s.whole = join.Resume == ""
	s.resuming = join.Resume != ""
	s.mayHaveSent = s.resuming && s.standing.MayHaveSent()
	s.joinAck = &protocol.Message{Type: protocol.Ack, ID: join.ID}
	s.save(s.joinAck, join.due, nil)
}

// restated reports whether the connection has stated all of its session, so that it needs nothing that was saved.
func (s *clientSession) restated() bool { return s.viewed && s.knowsPublications() }

func (s *clientSession) knowsPublications() bool { return s.published || len(s.uplinks) == 0 }

func (s *clientSession) show(view protocol.View) {
	s.state.View = view
	s.media.SetView(view)
}

func (s *clientSession) publish(publications []protocol.Publication) {
	s.published, s.state.Publications = true, nil
	for _, p := range publications {
		s.state.Publications = append(s.state.Publications, protocol.Publication{MID: p.MID, Kind: p.Kind})
	}
	s.forward(publications)
}

// save sends ack once the present state is on a majority's disks, or else a refusal by due.
func (s *clientSession) save(ack *protocol.Message, due mono.Time, view *protocol.View) {
	s.await(pendingAck{request: request{Message: ack, due: due}, view: view})
}

func (s *clientSession) await(pending pendingAck) {
	s.waiting = append(s.waiting, pending)
	s.node.sweepBy(pending.due)
	if !s.resuming && (s.whole || s.restated()) {
		s.write([]pendingAck{pending})
	}
}

// write saves the present state, and tells some requests how that went. If the session turns out to hold a newer view, it tries again with that.
func (s *clientSession) write(acks []pendingAck) {
	version := s.state.View.Version
	s.record.Write(s.state, later(s.node, func(err error) {
		if errors.Is(err, session.ErrSuperseded) && version < s.state.View.Version && !s.conn.closed && !s.leaving {
			s.write(acks)
			return
		}
		if err == nil {
			s.savedVersion = version
		}
		for _, ack := range acks {
			s.settle(ack.Message, err)
		}
	}))
}

// confirmed takes in what a majority held. If the resume has been refused by then, it saves what the client has changed meanwhile.
func (s *clientSession) confirmed(held session.State) {
	if s.whole {
		return
	}
	s.whole = true
	s.adopt(held)
	if !s.resuming && !s.conn.closed && !s.leaving {
		s.write(slices.Clone(s.waiting))
	}
	s.saveSending()
}

// adopt starts media from a state that the session held, which a majority may not have confirmed yet.
func (s *clientSession) adopt(held session.State) {
	if s.isReused(held) && !s.leaving {
		s.conn.close(refusedReused)
	}
	if s.conn.closed {
		return
	}
	s.mayHaveSent = s.mayHaveSent || len(held.Publications) > 0
	s.sentScreenSound = s.sentScreenSound || slices.ContainsFunc(held.Publications, func(p protocol.Publication) bool { return p.Kind == protocol.ScreenSound })
	for _, ack := range slices.Clone(s.waiting) {
		if ack.view != nil && supersedes(&held.View, ack.view) {
			s.settle(ack.Message, session.ErrSuperseded)
		}
	}
	if s.leaving {
		return
	}
	if supersedes(&held.View, &s.state.View) {
		s.show(held.View)
	}
	s.mergeHand(held.Hand)
	s.showHand()
	if s.checkPublications(held.Publications) != nil {
		held.Publications = nil
	}
	if !s.published && !slices.Equal(held.Publications, s.state.Publications) {
		s.publish(held.Publications)
		s.published = false // a newer state may yet be found
	}
}

// resumed is the outcome of a resume. The requests that waited for it need a write only if they
// changed something.
func (s *clientSession) resumed(held session.State, err error) {
	if errors.Is(err, session.ErrEnded) || errors.Is(err, session.ErrSuperseded) {
		s.fenced(err)
	}
	defer s.saveSending()
	s.resuming = false
	if errors.Is(err, session.ErrNoQuorum) {
		s.restateAt = s.node.now // its client may move again sooner than the next is due
	}
	s.node.sweepBy(s.restateAt)
	waiting := slices.Clone(s.waiting)
	settle := func(err error) {
		for _, ack := range waiting {
			s.settle(ack.Message, err)
		}
	}
	if err == nil {
		s.whole = true
		s.adopt(held)
	}
	if err == nil && !s.conn.closed {
		s.endEarlier()
		s.joinAck.View, s.joinAck.Publish = &held.View, s.identify(s.state.Publications)
		if s.joinIsSavedIn(&held) && !s.leaving {
			s.joinAck.Publish = s.identify(held.Publications)
			s.settle(s.joinAck, nil)
		}
		if !sameView(&s.state.View, &held.View) || !slices.Equal(s.state.Publications, held.Publications) || s.state.Hand != held.Hand {
			if !s.leaving { // else the leave's outcome is theirs too
				s.record.Write(s.state, later(s.node, settle))
			}
			return
		}
	}
	if errors.Is(err, session.ErrNoQuorum) && (s.whole || s.restated()) && !s.conn.closed && !s.leaving {
		s.record.Write(s.state, func(error) {}) // the store saves it when it can
	}
	settle(err)
}

// joinIsSavedIn reports whether a resume asks for nothing but what is held. Its reply then waits for no later change.
func (s *clientSession) joinIsSavedIn(held *session.State) bool {
	if replaces(&s.joined.View, &held.View) && !sameView(&s.joined.View, &held.View) {
		return false
	}
	if s.joinPublished {
		return slices.Equal(s.joined.Publications, held.Publications)
	}
	return s.checkPublications(held.Publications) == nil
}

func (s *clientSession) indexOf(ack *protocol.Message) int {
	return slices.IndexFunc(s.waiting, func(r pendingAck) bool { return r.Message == ack })
}

// settle tells the outcome of a save, unless the request has had its reply.
func (s *clientSession) settle(ack *protocol.Message, err error) {
	if i := s.indexOf(ack); i >= 0 {
		if s.waiting[i].anyway {
			err = nil
		}
		bare := s.waiting[i].view != nil && err == nil
		s.waiting = slices.Delete(s.waiting, i, i+1)
		if bare {
			s.conn.socket.Send(ack, bareAck(ack.ID))
		} else {
			s.conn.reply(ack, err)
		}
	}
}

// bareAck is the text of an Ack that has only its ID. A switch needs one for everybody, and Encode looks at over a hundred fields.
func bareAck(id uint64) []byte { return fmt.Appendf(nil, `{"type":"ack","id":%d}`, id) }

func (s *clientSession) sweep() mono.Time {
	for len(s.waiting) > 0 {
		if due := s.waiting[0].due; s.node.now < due {
			return min(due, s.restate())
		}
		s.settle(s.waiting[0].Message, session.ErrNoQuorum)
	}
	return s.restate()
}

// connected is told when media is up, which shows that the client has had its answer.
func (s *clientSession) connected() {
	s.record.InUse()
	s.mediaUp = true
	s.sit()
	s.saveSending()
	if !s.conn.closed && !s.superseded && s.knowsPublications() {
		s.endEarlier()
	}
	s.diary.Connected()
	s.node.endHandshake(s.conn)
}

// fenced ends a connection whose session has ended, or has resumed elsewhere. One that lingers keeps
// its media, so that its client can hand over, and the drain or moveSpan bounds how long.
func (s *clientSession) fenced(err error) {
	if s.node.stranded && s.linger && !s.conn.departing {
		s.conn.giveMoveSpan()
	}
	s.superseded = s.linger && (s.node.draining || s.conn.departing) && errors.Is(err, session.ErrSuperseded)
	if !s.leaving && !s.superseded {
		s.conn.close(storeRefusal(err))
	}
}

// vacate lets go of media and of the session, when the connection closes. A join that it cuts short
// is refused at the farewell, with all that came after it.
func (s *clientSession) vacate(why *refusal) {
	if why != nil && s.indexOf(s.joinAck) >= 0 {
		s.cutShort = s.waiting
	}
	s.waiting, s.farewell = nil, why
	s.closeDiary(why)
	s.listing.hide()
	s.watchList(false)
	s.unseat()
	s.unfollow()
	if !s.leaving {
		s.media.Detach(s.standing.Barred != "" || why != nil && why.reason == protocol.Ended)
	}
	s.record.Detach()
}

package signalling

import (
	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// A client says in each join whether its hand is up. The session holds the hand's date, which is its place in the queue.
// So does the resume token, since a hand is acknowledged also when it cannot be saved.

// hand is what a connection knows of its hand beside that.
type hand struct {
	// restated says that it is up as the join had it.
	restated bool
	// answered says that its owner has come on stage. It stays saved, since they may not have heard, and restate it.
	answered bool
	// lowered is the date of the last hand that the client was told a host has lowered.
	lowered uint64
}

// raisedAt is zero unless hosts see the hand.
func (s *clientSession) raisedAt() uint64 {
	if s.hand.answered || s.state.Hand.At <= s.standing.LoweredUpTo {
		return 0
	}
	return s.state.Hand.At
}

// setHand leaves a hand that is up where it is.
func (s *clientSession) setHand(raised bool) {
	switch h := &s.state.Hand; {
	case !raised:
		h.At, h.OnStage = 0, false
	case s.raisedAt() == 0:
		h.At, h.OnStage, s.hand.answered = max(s.node.config.Rulings.HandDate(), s.standing.LoweredUpTo+1), s.standing.Role.MaySend(), false
	}
}

// statesHand reports whether a join has the hand up, by its word or by leaving it as its token has it.
func (s *clientSession) statesHand(join *protocol.Message) bool {
	carried := s.record.Carry(session.Hand{})
	s.record.Carry(carried)
	return join.Raised || join.KeepsHand && carried.At != 0
}

// beginHand takes the join's word, and the place that its token states.
func (s *clientSession) beginHand(raised bool) {
	s.hand.restated = raised
	s.setHand(raised)
	s.mergeHand(s.record.Carry(session.Hand{}))
	s.record.Carry(s.state.Hand)
}

// changeHand is setHand after the join. The hand is up or down whether or not that can be saved, so its ack only waits for the outcome.
func (s *clientSession) changeHand(r request) {
	before := s.state.Hand
	s.setHand(r.Raised)
	if s.state.Hand != before {
		s.hand = hand{}
		s.state.Hand.Changes++
	}
	s.showHand()
	s.await(pendingAck{request: request{Message: &protocol.Message{Type: protocol.Ack, ID: r.ID}, due: r.due}, anyway: true})
}

// mergeHand gives a restated hand its place back, unless it has been lowered, or its owner has come on stage since.
func (s *clientSession) mergeHand(held session.Hand) {
	switch own := &s.state.Hand; {
	case held.Changes < own.Changes:
	case !s.hand.restated:
		if held != *own {
			own.Changes = held.Changes + 1
		}
	case held.At != 0:
		*own = held
		s.hand.answered = s.hand.answered || !held.OnStage && s.standing.Role.MaySend()
	case held.Changes > own.Changes:
		*own = held
		s.setHand(true)
	}
}

// showHand tells the hosts, and the client if its token is out of date.
func (s *clientSession) showHand() {
	s.list()
	s.tellLowered()
	if s.record.Carry(s.state.Hand) != s.state.Hand {
		s.sendResumeToken()
	}
}

// tellLowered tells the client once that a host has lowered its hand.
func (s *clientSession) tellLowered() {
	if at := s.state.Hand.At; at != 0 && at <= s.standing.LoweredUpTo && at != s.hand.lowered {
		s.hand.lowered = at
		s.conn.send(&protocol.Message{Type: protocol.HandLowered})
	}
}

package signalling

import (
	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// A client says in each join whether its hand is up. The session holds the hand's date, which is its place in the queue.

// hand is what a connection knows of its hand beside that.
type hand struct {
	// restated says that it is up as the join had it.
	restated bool
	// answered says that its owner has come on stage. It stays saved, since they may not have heard, and restate it.
	answered bool
}

// raisedAt is zero unless hosts see the hand.
func (s *clientSession) raisedAt() uint64 {
	if s.hand.answered {
		return 0
	}
	return s.state.Hand.At
}

// setHand leaves a hand that is up where it is.
func (s *clientSession) setHand(raised bool) {
	switch {
	case !raised:
		s.state.Hand = session.Hand{}
	case s.raisedAt() == 0:
		s.state.Hand, s.hand = session.Hand{At: uint64(s.node.date().UnixMilli()), OnStage: s.standing.Role.MaySend()}, hand{}
	}
	s.list()
}

// changeHand is setHand after the join. The hand is up or down whether or not that can be saved, so its ack only waits for the outcome.
func (s *clientSession) changeHand(r request) {
	before := s.state.Hand
	s.setHand(r.Raised)
	if s.state.Hand != before {
		s.hand = hand{}
	}
	s.await(pendingAck{request: request{&protocol.Message{Type: protocol.Ack, ID: r.ID}, r.due}, anyway: true})
}

// adoptHand gives a restated hand its place back, unless its owner has come on stage since.
func (s *clientSession) adoptHand(held session.Hand) {
	if s.hand.restated && held.At != 0 {
		s.state.Hand = held
		s.hand.answered = s.hand.answered || !held.OnStage && s.standing.Role.MaySend()
		s.list()
	}
}

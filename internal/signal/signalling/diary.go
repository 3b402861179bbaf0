package signalling

import (
	"encoding/binary"
	"time"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// noDiary is for a Node that keeps no record of visits.
type noDiary struct{}

func (noDiary) Connected()                   {}
func (noDiary) TooLate()                     {}
func (noDiary) Troubled([]inspect.Trouble)   {}
func (noDiary) Closed(protocol.Reason, bool) {}

// openDiary begins a connection's part of its visit's record. A guest has no session.
func (n *Node) openDiary(claims token.Claims, role protocol.Role, s *clientSession) inspect.Diary {
	if n.config.Visit == nil {
		return noDiary{}
	}
	if s != nil && s.isProgram() {
		role = inspect.Program
	} else if claims.Role == protocol.Captioner && role == protocol.Audience { // a standing has no captioners
		role = protocol.Captioner
	}
	arrival := inspect.Arrival{Attendee: inspect.Attendee{Participant: claims.Subject, Name: claims.Name, Role: role}, Meeting: claims.Meeting}
	arrival.Address = access.AddressIn(claims.Traits)
	if s == nil {
		arrival.Began, arrival.Incarnation = n.date(), 1
		binary.BigEndian.PutUint64(arrival.Session[:], n.config.Random.Uint64())
		binary.BigEndian.PutUint64(arrival.Session[8:], n.config.Random.Uint64())
	} else {
		arrival.Session, arrival.Incarnation = s.record.ID(), s.record.Incarnation()
		arrival.Previous, arrival.Began = s.record.Arrive(cluster.IDOf(n.config.Name), n.date())
		arrival.Rebegin = later(n, s.rebegin)
		if office := s.conn.office; office != nil {
			arrival.Office = office.Name()
		}
	}
	return n.config.Visit(arrival)
}

// isProgram reports whether it counts as no person. The audience and guests cannot hide so.
func (s *clientSession) isProgram() bool {
	return s.program && (s.standing.Role.IsCrew() || s.claims.Role == protocol.Captioner)
}

// rebegin gives the client a token with the date, so that no crash loses it.
func (s *clientSession) rebegin(date time.Time) {
	s.record.Rebegin(date)
	s.restateAt = s.node.now
	s.node.sweepBy(s.restateAt)
}

// closeDiary takes the reason that the client is given, if any.
func (s *clientSession) closeDiary(why *refusal) {
	if why != nil && why.reason == protocol.Ended && s.resuming {
		s.diary.TooLate()
	}
	switch {
	case s.leaving:
		s.diary.Closed("", false)
	case why == nil:
		s.diary.Closed("", true)
	default:
		s.diary.Closed(why.reason, s.standing.Barred == "" && why.reason != protocol.Ended)
	}
}

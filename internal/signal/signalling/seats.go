package signalling

import (
	"trunkline/internal/base/ordered"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// stage is who has a seat in one meeting, on whichever relay, and the clients here that are told of that.
type stage struct {
	seats    ordered.Map[uint32, protocol.Seat]
	audience ordered.Map[*Conn, struct{}]
}

// seating is a session's part in that.
type seating struct {
	wanted bool // by its join
	taken  bool // as the other relays were last told
	room   string
}

// withStage keeps a meeting's stage only while it holds something.
func (n *Node) withStage(meeting string, change func(*stage)) {
	s := n.stages[meeting]
	if s == nil {
		s = new(stage)
	}
	change(s)
	n.stages[meeting] = s
	if s.seats.Len()+s.audience.Len() == 0 {
		delete(n.stages, meeting)
	}
}

// SetSeat takes what any relay has given to Sit. It may be repeated.
func (n *Node) SetSeat(meeting string, seat protocol.Seat, taken bool) {
	n.withStage(meeting, func(s *stage) {
		before := s.seats.Get(seat.ID)
		switch {
		case taken && before != seat:
			s.seats.Set(seat.ID, seat)
		case !taken && before != protocol.Seat{}:
			s.seats.Delete(seat.ID)
		default:
			return
		}
		news := &protocol.Message{Type: protocol.Seats, Seats: []protocol.Seat{seat}}
		vacated := &protocol.Message{Type: protocol.Seats, Vacated: []uint32{seat.ID}}
		text, vacatedText := Encode(news), Encode(vacated)
		for c := range s.audience.All() {
			if taken && c.session.sees(seat) {
				c.socket.Send(news, text)
			} else if before != (protocol.Seat{}) && c.session.sees(before) {
				c.socket.Send(vacated, vacatedText)
			}
		}
	})
}

// sees keeps a seat that is off air from the audience.
func (s *clientSession) sees(seat protocol.Seat) bool {
	return !seat.OffAir || s.hasOffAir()
}

// watchSeats sends the client the seats, and from now on each change.
func (s *clientSession) watchSeats() {
	s.seating.wanted, s.seating.room = true, s.room()
	if s.standing.Held() {
		s.conn.send(&protocol.Message{Type: protocol.Seats, Full: true})
		return
	}
	s.node.withStage(s.seating.room, func(stage *stage) {
		stage.audience.Set(s.conn, struct{}{})
		all := &protocol.Message{Type: protocol.Seats, Full: true}
		for _, seat := range stage.seats.All() {
			if s.sees(seat) {
				all.Seats = append(all.Seats, seat)
			}
		}
		s.conn.send(all)
	})
}

// sit brings the session's own seat up to date. It waits for media, since a join that its client has given up can have
// the incarnation of the one that goes on. A leave also ends the seat of an earlier connection, whose relay may be dead.
func (s *clientSession) sit() {
	onStage := s.seating.wanted && s.standing.Role.MaySend()
	taken := onStage && !s.standing.OffAir && s.mediaUp && !s.leaving && !s.conn.closed && s.seating.room == s.room()
	if taken != s.seating.taken || onStage && s.leaving && !s.conn.closed {
		s.seating.taken = taken
		id := s.identify([]protocol.Publication{{Kind: "seat"}})[0]
		s.node.config.Sit(feed.Source{
			Meeting: s.seating.room, ID: id.Source, Incarnation: id.Incarnation, Host: s.standing.Role == protocol.Host,
			Participant: s.claims.Subject, FullName: s.node.fullNameToList(s.claims), Name: s.claims.Name, Voice: feed.Voice{Language: id.Language},
		}, taken)
	}
}

func (s *clientSession) unseat() {
	if s.seating.wanted {
		s.node.withStage(s.seating.room, func(stage *stage) { stage.audience.Delete(s.conn) })
		s.sit()
	}
}

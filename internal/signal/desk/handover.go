package desk

import (
	"errors"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// lingers reports whether a fenced connection keeps its media, so that its client can hand over.
// The drain bounds how long.
func (s *seat) lingers(err error) bool {
	d := s.conn.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	return s.linger && d.draining && errors.Is(err, session.ErrSuperseded)
}

func (s *seat) handOver(id uint64) {
	s.media.HandOver(func(marks []protocol.Mark) {
		s.conn.outbox.send(&protocol.Message{Type: protocol.Ack, ID: id, Marks: marks})
	})
}

func (s *seat) takeOver(m *protocol.Message) *refusal {
	if len(m.Marks) > maxMarks {
		return badRequest("more than %d marks", maxMarks)
	}
	s.media.TakeOver(m.Marks)
	s.conn.outbox.send(&protocol.Message{Type: protocol.Ack, ID: m.ID})
	return nil
}

package desk

import "trunkline/protocol"

// pinFloor takes a host's PinFloor or UnpinFloor.
func (s *seat) pinFloor(m *protocol.Message) *refusal {
	c, id, source := s.conn, m.ID, m.Source
	switch {
	case s.standing.Role != protocol.Host:
		return &refusal{protocol.Forbidden, "only a host may pin or unpin the floor"}
	case m.Type == protocol.UnpinFloor:
		source = 0
	case source == 0:
		return badRequest("name the source to pin")
	}
	s.media.PinFloor(source, func(found bool) {
		if found {
			c.outbox.send(&protocol.Message{Type: protocol.Ack, ID: id})
		} else {
			c.refuse(id, badRequest("the meeting has no camera or screen with source %d", source))
		}
	})
	return nil
}

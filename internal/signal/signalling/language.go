package signalling

import "trunkline/protocol"

var refusedPicture = &refusal{protocol.Forbidden, "an interpreter sends only a microphone"}

func (s *clientSession) listen(m *protocol.Message) *refusal {
	language, err := protocol.ParseLanguage(m.Language)
	if err != nil {
		return badRequest("%v", err)
	}
	s.media.SetLanguage(language)
	s.conn.ack(m.ID)
	return nil
}

// hasOffAir reports whether the client gets what a scene leaves out. An interpreter does not while live, or would pass it on.
func (s *clientSession) hasOffAir() bool {
	return s.standing.Role.IsCrew() && (s.claims.Language == "" || s.standing.Rehearses())
}

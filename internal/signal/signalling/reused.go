package signalling

import (
	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// Two resumes with one token have one incarnation. If both send, the second's packets pass for old ones of the first.
// So a sender saves the incarnation that it has sent in, and a resume that finds its own there starts again with the next.

var refusedReused = &refusal{protocol.TimedOut, "an earlier connection has sent media under this resume token: resume with the one that this connection was given"}

// isReused reports whether another connection has sent in this one's incarnation.
func (s *clientSession) isReused(held session.State) bool {
	return held.SentIn == s.record.Incarnation() && s.state.SentIn == 0
}

// saveSending waits for what a majority held, which it would otherwise hide. It is a write of its own, since a resume that changes nothing needs none to be acknowledged.
func (s *clientSession) saveSending() {
	sends := s.mediaUp && len(s.state.Publications) > 0 && !s.conn.closed && !s.superseded && !s.leaving
	if sends && s.state.SentIn == 0 && s.whole && !s.resuming && s.record.Incarnation() > 1 {
		s.state.SentIn = s.record.Incarnation()
		s.write(nil)
	}
}

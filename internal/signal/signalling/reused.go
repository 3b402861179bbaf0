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

// noteSending reports whether the state has changed. It waits for what a majority held, which it would otherwise hide.
func (s *clientSession) noteSending() bool {
	if s.state.SentIn != 0 || !s.mediaUp || !s.whole || len(s.state.Publications) == 0 || s.record.Incarnation() == 1 {
		return false
	}
	s.state.SentIn = s.record.Incarnation()
	return true
}

package feed

import "errors"

// ErrIDTaken ends the connection of a sender that has drawn the id of a listed source.
var ErrIDTaken = errors.New("another sender's source has the same id: resume the session, which then has new ones")

// HasSenderOf reports whether two sources are of one person, who may go by their full name in either.
func (s *Source) HasSenderOf(other *Source) bool {
	return s.Participant == other.Participant || s.FullName == other.Participant || s.Participant == other.FullName
}

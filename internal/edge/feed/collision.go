package feed

import (
	"errors"
	"strings"
)

// ErrIDTaken ends the connection of a sender that has drawn the id of a listed source.
var ErrIDTaken = errors.New("another sender's source has the same id: resume the session, which then has new ones")

// HasSenderOf reports whether two sources are of one person, who may go by their full name in either.
func (s *Source) HasSenderOf(other *Source) bool {
	return s.Participant == other.Participant || s.isInFull(other.Participant) || other.isInFull(s.Participant)
}

// isInFull allows for a cluster with no issuers, which lists no FullName.
func (s *Source) isInFull(name string) bool {
	return name == s.FullName || strings.HasSuffix(name, "#"+s.Participant)
}

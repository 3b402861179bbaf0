package feed

import (
	"errors"
	"strings"

	"trunkline/internal/base/media"
)

// ErrIDTaken ends the connection of a sender that has drawn the id of a listed source.
var ErrIDTaken = errors.New("another sender's source has the same id: resume the session, which then has new ones")

// Displaced tells a shard that the id of a source that it has published is somebody else's.
type Displaced struct {
	Source media.SourceKey
	Sender Sender // who has lost it
}

// Sender is the names of a source's sender. It is zero in an end that an older relay has written.
type Sender struct{ Participant, FullName string }

// Sender returns the source's.
func (s *Source) Sender() Sender { return Sender{s.Participant, s.FullName} }

// IsNot reports whether two senders are known to be two people. One person may go by their full name in either.
func (s Sender) IsNot(other Sender) bool {
	return s.Participant != "" && other.Participant != "" &&
		s.Participant != other.Participant && !s.isInFull(other.Participant) && !other.isInFull(s.Participant)
}

// isInFull allows for a cluster with no issuers, which lists no FullName.
func (s Sender) isInFull(name string) bool {
	return name == s.FullName || strings.HasSuffix(name, "#"+s.Participant)
}

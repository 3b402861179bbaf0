package client

import (
	"errors"

	"trunkline/internal/clientcore"
	"trunkline/protocol"
)

// ErrClosed is the error of a client after Close or Leave.
var ErrClosed = errors.New("the client is closed")

// RefusedError is a relay's refusal of a request, or its reason for ending the session. Find it
// with errors.As.
type RefusedError struct {
	Reason protocol.Reason
	text   string
}

func (e *RefusedError) Error() string { return e.text }

// publicError puts a RefusedError in the place of the core's.
func publicError(err error) error {
	if refusal, ok := errors.AsType[*clientcore.Refusal](err); ok {
		return &RefusedError{Reason: refusal.Reason, text: err.Error()}
	}
	return err
}

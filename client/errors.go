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
	// Applied says that the request is in force on the relays in reach all the same, though it is not saved yet.
	Applied bool
	// Held says that it is so as a hold. Its relay retries it, and OnNotice gets a protocol.HoldEnded with the outcome.
	Held bool
	// Lifted says that the request has lifted a hold.
	Lifted bool
	text   string
}

func (e *RefusedError) Error() string { return e.text }

// InterruptedError is the error of a Join that failed after a relay had begun to resume the session.
// Find it with errors.As.
type InterruptedError struct {
	// Resume replaces Config.Resume, which relays may now refuse as superseded. It is secret.
	Resume string
	cause  error
}

func (e *InterruptedError) Error() string { return e.cause.Error() }
func (e *InterruptedError) Unwrap() error { return e.cause }

// publicError puts a RefusedError in the place of the core's.
func publicError(err error) error {
	if refusal, ok := errors.AsType[*clientcore.Refusal](err); ok {
		return &RefusedError{Reason: refusal.Reason, Applied: refusal.Applied, Held: refusal.Held, Lifted: refusal.Lifted, text: err.Error()}
	}
	return err
}

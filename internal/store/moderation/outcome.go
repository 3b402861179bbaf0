package moderation

import (
	"errors"

	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// Why a decision is not confirmed. Test with errors.Is.
var (
	ErrUnavailable = decision.ErrUnavailable
	ErrUnknown     = decision.ErrUnknown
	ErrNoQuorum    = ledger.ErrNoQuorum
	ErrChanged     = ledger.ErrChanged
	ErrUndone      = ledger.ErrUndone // only while the log is idle
	ErrSuperseded  = ledger.ErrSuperseded
	ErrOvertaken   = ledger.ErrOvertaken
	ErrEnded       = ledger.ErrEnded
	ErrInvalid     = errors.New("not a valid ruling")
	ErrStale       = errors.New("this relay was stopped, so the request may be old, and nothing was done: repeat it")
)

// refusals is decision.Config's. Add to its end.
var refusals = []error{ErrInvalid, ErrChanged, ErrSuperseded, ErrOvertaken, ErrEnded, ledger.ErrUnseen, ledger.ErrClocks}

// Outcome is what has become of a Request.
type Outcome struct {
	// Version is that of the write, or with ErrChanged, ErrUndone or ErrSuperseded the register's.
	Version uint64
	// Unreached names the relays that do not have the write yet.
	Unreached []string
	Err       error
	// Began is when an ending was dated, at the latest. VoidsFor counts from then.
	Began mono.Time
}

// Unknown reports that the decision may be in force, or may yet come to be. After any other error it never will.
func (o Outcome) Unknown() bool { return errors.Is(o.Err, ErrUnknown) || errors.Is(o.Err, ErrNoQuorum) }

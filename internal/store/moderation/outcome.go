package moderation

import (
	"context"
	"errors"
)

// Why a decision is not confirmed. Test with errors.Is.
var (
	ErrUnavailable = errors.New("most of the cluster's voters are out of reach, or have no leader yet, so nothing was done: repeat it")
	ErrEnded       = errors.New("the meeting has ended, so nothing was done")
	ErrUnknown     = errors.New("this relay cannot say whether that was done: repeat it with the same sequence")
)

// Unknown reports that the decision may be in force, or may yet come to be. After any other error it never will.
func (o Outcome) Unknown() bool { return errors.Is(o.Err, ErrUnknown) || errors.Is(o.Err, ErrNoQuorum) }

// Sync returns once this relay has every decision of a meeting that was made before the call. What is then read here is linearizable.
func (s *Store) Sync(ctx context.Context, meeting string) error {
	if s.config.InTouch != nil && !s.config.InTouch() {
		return ErrUnavailable
	}
	return s.Await(ctx, meeting)
}

package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

const (
	// mendWithin is how long an export waits for copies that are being merged or mended, and get no further.
	mendWithin = 20 * time.Second
	// mostTries is how often it begins.
	mostTries = 5
)

// ErrPartial is the error for a recording that lacks something.
var ErrPartial = errors.New("so the file would not be whole")

// Run gets the Job's Index, and then does Write. It begins anew if a piece fails, since another copy has other names.
// partial allows a recording that lacks something.
func (j *Job) Run(ctx context.Context, path string, partial bool, index func(context.Context) (*recording.Index, error)) error {
	for try := 1; ; try++ {
		if err := j.awaitIndex(ctx, partial, index); err != nil {
			return err
		}
		var unread atomic.Bool
		watched := *j
		watched.Piece = func(ctx context.Context, name string) ([]byte, error) {
			piece, err := j.Piece(ctx, name)
			unread.CompareAndSwap(false, err != nil && ctx.Err() == nil)
			return piece, err
		}
		err := watched.Write(ctx, path)
		if err == nil {
			err = j.CheckCuts(ctx, index)
			unread.Store(errors.Is(err, errRecut))
		}
		if err == nil || !unread.Load() || try == mostTries || !mono.Sleep(ctx, time.Second) {
			return err
		}
	}
}

var errRecut = errors.New("the recording has been cut again during its export")

// CheckCuts fails if the recording has been cut or deleted since its pieces were read.
func (j *Job) CheckCuts(ctx context.Context, index func(context.Context) (*recording.Index, error)) error {
	now, err := index(ctx)
	if err == nil && !slices.Equal(now.Cuts, j.Index.Cuts) {
		return errRecut
	}
	return err
}

func (j *Job) awaitIndex(ctx context.Context, partial bool, index func(context.Context) (*recording.Index, error)) (err error) {
	var missing recording.Windows
	for deadline := time.Now().Add(mendWithin); ctx.Err() == nil; mono.Sleep(ctx, time.Second) {
		j.Index, err = index(ctx)
		if err != nil {
			return err
		}
		if !slices.Equal(j.Index.Missing, missing) && j.Index.State == recording.Finishing {
			deadline = time.Now().Add(mendWithin)
		}
		missing = j.Index.Missing
		switch listing := j.Index.Listing(); {
		case (listing.State == recording.Finishing || listing.State == recording.Live && missing != nil) && time.Now().Before(deadline):
		case partial || missing == nil && listing.State != recording.Finishing:
			return nil
		case missing == nil:
			return fmt.Errorf("the copies of the recording %s have not been merged yet, %w", listing.ID, ErrPartial)
		default:
			return fmt.Errorf("%s, %w", listing.Lack(), ErrPartial)
		}
	}
	return ctx.Err()
}

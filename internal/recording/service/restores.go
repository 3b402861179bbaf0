package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
)

// A restore takes rulings from the ledger, and may not show on the disks. But it stops every relay. So a relay gives nothing of
// a recording from before the last such cold start until it has recalled that recording's rulings from the bucket.

// past is what RecallCuts last found of a meeting.
type past struct {
	stored       []recording.Info
	listed       bool
	recalledFrom uint64 // a generation, or zero. A later one quotes no other earlier recording.
}

func (p past) has(generation uint64) bool { return p.recalledFrom != 0 && p.recalledFrom <= generation }

func (s *Service) warm() time.Duration {
	if s.Bucket == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.coldStart)
}

// noteWarm takes another relay's. Its delay errs on the safe side.
func (s *Service) noteWarm(theirs time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if theirs > time.Since(s.coldStart) {
		s.coldStart = time.Now().Add(-theirs)
	}
}

// recalled reports whether the ledger is known to lack none of the bucket's rulings on a recording.
func (s *Service) recalled(info recording.Info) bool {
	if s.Bucket == nil {
		return true
	}
	started, _ := recording.ParseID(info.ID) // or it is long ago
	age := s.Moderation.Date().Sub(started)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recalls[[2]string{info.Meeting, info.ID}] || age >= 0 && age < time.Since(s.coldStart)
}

func (s *Service) noteRecall(info recording.Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recalls[[2]string{info.Meeting, info.ID}] = true
}

// recallOnce gives nil once a recording is recalled, and else ErrWithheld. It may be another cluster's.
func (s *Service) recallOnce(ctx context.Context, info recording.Info) error {
	return withheld(s.tryRecall(ctx, info))
}

// tryRecall gives a failure of the bucket as it is.
func (s *Service) tryRecall(ctx context.Context, info recording.Info) error {
	if s.recalled(info) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, shift)
	defer cancel()
	own, err := s.owns(ctx, info)
	if errors.Is(err, bucket.ErrDamaged) { // whose it is matters only if it has edits
		if stored, _, unread := s.Bucket.Edits(ctx, info); unread == nil && stored.Equal(recording.Edits{}) {
			err = nil
		}
	}
	if own {
		err = s.recall(ctx, info)
	} else if err == nil {
		err = s.finishRecall(ctx, info)
	}
	return err
}

// finishRecall follows the reading of the edits, which go only once there is a tombstone.
func (s *Service) finishRecall(ctx context.Context, info recording.Info) error {
	if s.recalled(info) {
		return nil
	}
	err := s.adoptTombstone(ctx, info)
	if err == nil {
		s.noteRecall(info)
	}
	return err
}

// withheld lets no caller take an error for another failure.
func withheld(err error) error {
	if err == nil || errors.Is(err, recording.ErrWithheld) {
		return err
	}
	return fmt.Errorf("%w: %v", recording.ErrWithheld, err) //nolint:errorlint // see above
}

// RecallCuts gives nil once the ledger has every cut that the bucket has of a generation's captions.
// While the bucket cannot be listed, it goes by the ledger's recordings, since a backup has those with their captions.
func (s *Service) RecallCuts(ctx context.Context, meeting string, generation uint64) error {
	if s.Bucket == nil {
		return nil
	} else if err := s.Moderation.Await(ctx, meeting); err != nil {
		return err
	}
	found := s.pastOf(meeting)
	if !found.listed {
		listing, cancel := context.WithTimeout(ctx, listPatience)
		defer cancel()
		stored, err := s.Bucket.FoldersAndTombstones(listing, meeting)
		found.stored, found.listed = stored, err == nil
	}
	var reads errgroup.Group
	reads.SetLimit(listWidth)
	for _, info := range s.unrecalled(meeting, generation, found.stored) {
		reads.Go(func() error { return s.recallOnce(ctx, info) })
	}
	err := reads.Wait()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		found.recalledFrom = min(generation, cmp.Or(found.recalledFrom, generation))
	case found.has(generation):
		found.recalledFrom = 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pasts[meeting] = found
	return err
}

// KnowsCuts is RecallCuts that does not wait, and is cheap. After false, ask again.
func (s *Service) KnowsCuts(meeting string, generation uint64) bool {
	if s.Bucket == nil {
		return true
	}
	found := s.pastOf(meeting)
	if !found.has(generation) || !found.listed {
		s.tend("captions of "+meeting, recording.Info{Meeting: meeting}, func(ctx context.Context) error {
			err := s.RecallCuts(ctx, meeting, generation)
			mono.Sleep(ctx, steadily)
			return err
		})
	}
	return found.has(generation)
}

func (s *Service) pastOf(meeting string) past {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pasts[meeting]
}

// unrecalled gives the recordings whose cuts a generation's captions may quote.
func (s *Service) unrecalled(meeting string, generation uint64, stored []recording.Info) []recording.Info {
	all := slices.SortedFunc(slices.Values(append(s.noted(meeting), stored...)), func(a, b recording.Info) int { return cmp.Compare(a.ID, b.ID) })
	all = slices.CompactFunc(all, func(a, b recording.Info) bool { return a.ID == b.ID })
	return slices.DeleteFunc(all, func(info recording.Info) bool { return !moderation.MayQuote(generation, info.ID) || s.recalled(info) })
}

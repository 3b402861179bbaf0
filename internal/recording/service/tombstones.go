package service

import (
	"context"
	"errors"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/store/moderation"
)

// A backup can have the copies of a recording that has since been deleted, and the captions of its cuts. So the bucket keeps a tombstone.

// bury removes one of this cluster's recordings from the bucket, and leaves its tombstone.
func (s *Service) bury(ctx context.Context, info recording.Info) error {
	due, err := s.tombstoneDue(ctx, info)
	if err != nil {
		return err
	} else if due == nil {
		return s.Bucket.Delete(ctx, info)
	}
	unwritten := s.Bucket.SetTombstone(ctx, info, *due)
	if err := s.Bucket.Delete(ctx, info); err != nil || unwritten == nil {
		return err
	}
	return s.Bucket.SetTombstone(ctx, info, *due) // a full bucket has room now
}

// tombstoneDue is nil if the bucket's lacks nothing. It reads that last, since another relay may be removing the edits.
func (s *Service) tombstoneDue(ctx context.Context, info recording.Info) (none *bucket.Tombstone, _ error) {
	stored, _, err := s.Bucket.Edits(ctx, info)
	if err != nil && !errors.Is(err, bucket.ErrBadEdits) {
		return none, err
	}
	old, err := s.Bucket.Tombstone(ctx, info)
	if err != nil && !errors.Is(err, bucket.ErrBadTombstone) {
		return none, err
	}
	due := bucket.Tombstone{Edits: old.Edits, Deleted: old.Deleted || s.Moderation.Deleted(info.Meeting, info.ID), Cluster: s.marks()[0]}
	for _, edits := range []recording.Edits{stored, s.Moderation.Edits(info.Meeting, info.ID)} {
		if edits.CutAt > due.CutAt {
			due.Cuts, due.CutAt = edits.Cuts, edits.CutAt
		}
		if edits.HiddenAt > due.HiddenAt {
			due.Hidden, due.HiddenAt = edits.Hidden, edits.HiddenAt
		}
	}
	if cuts, hiding := old.Lacks(due.Edits); !cuts && !hiding && due.Deleted == old.Deleted {
		return none, nil
	}
	return &due, nil
}

// adoptTombstone takes no other cluster's word.
func (s *Service) adoptTombstone(ctx context.Context, info recording.Info) error {
	stone, err := s.Bucket.Tombstone(ctx, info)
	if err != nil || stone.Cluster == "" {
		return err
	}
	switch err := s.checkOwner(ctx, bucket.Record{Cluster: stone.Cluster}); {
	case errors.Is(err, errLaterKey) && s.inLedger(info):
	case errors.Is(err, errLaterKey), errors.Is(err, errForeign):
		return nil
	case err != nil:
		return err
	}
	if err := s.adoptBoth(ctx, info, stone.Edits); err != nil || !stone.Deleted || s.Moderation.Deleted(info.Meeting, info.ID) {
		return err
	}
	if err := s.adopt(ctx, info, moderation.DeleteRecording, stone.Edits); err != nil {
		return withheld(err)
	}
	s.mirrorLater(info) // which purges what a holder may have uploaded again
	return nil
}

package service

import (
	"context"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// What a source sent against a ruling is erased where the recording is kept: in the bucket if there is one, and else in each copy.

// knowsAll reports whether every relay says that it erases too, and has nothing more, such as the note of an unmute.
func (s *Service) knowsAll(ctx context.Context, own replica.Meta) bool {
	reach := s.reach.Load()
	if reach.missing() > 0 || s.someKeep(reach) {
		return false
	}
	copies, unheard := s.survey(ctx, reach, reach.relays, own.Info)
	return unheard == nil && !s.someKeep(reach) && s.Moderation.Knows(own.Meeting) && !slices.ContainsFunc(copies[own.ID], func(other source) bool {
		return other.Meta.State == recording.Live || other.Meta.Digest != own.Digest && own.Taken[other.ID] != other.Meta.Digest
	})
}

// someKeep reports whether a relay has been heard that does not erase.
func (s *Service) someKeep(reach *reach) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(reach.relays, func(relay cluster.Relay) bool {
		theirs, heard := s.outlets[relay.ID]
		return heard && !theirs.Erases
	})
}

// eraseFromCopy reports whether that is yet to be done.
func (j *job) eraseFromCopy(ctx context.Context, held *replica.Replica) (waits bool, _ error) {
	meta := held.Meta()
	if j.Bucket != nil || meta.Erased == meta.Edition() {
		return false, nil
	}
	own, err := held.Changes(replica.Cursor{})
	meta.Missing = meta.Lacking()
	if err != nil || own.Pieces.Mutes().Defied(own.Pieces) != nil && !j.knowsAll(ctx, meta) {
		return true, err
	}
	return false, held.Erase(meta.Digest, own.Pieces.ProvenMutes(meta.Info, j.Moderation.ProofOfMutes(meta.Meeting)))
}

func (j *job) eraseFromBucket(ctx context.Context, r *receipt) error {
	if !r.unedited.Load() || !j.knowsAll(ctx, r.of) {
		return nil
	}
	err := j.chores.upload.Erase(ctx, j.Moderation.ProofOfMutes(j.info.Meeting))
	r.unedited.Store(err != nil)
	return err
}

// eraseUnheld is for a recording of which only the bucket has a copy, since a holder of an earlier release dropped its own unerased.
// It reports whether that is done.
func (s *Service) eraseUnheld(ctx context.Context, info recording.Info) (bool, error) {
	upload := s.Bucket.Upload(info, nil)
	record, err := upload.Done(ctx, nil, recording.Account{})
	if record == nil || !upload.Unedited() || !s.knowsAll(ctx, replica.Meta{Info: info}) {
		return record != nil && !upload.Unedited(), err
	}
	err = upload.Erase(ctx, s.Moderation.ProofOfMutes(info.Meeting))
	return err == nil, err
}

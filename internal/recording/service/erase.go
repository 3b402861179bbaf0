package service

import (
	"context"
	"slices"

	"trunkline/internal/config/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// What a source sent against a ruling is erased where the recording is kept: in the bucket if there is one, and else in each copy.

// knowsAll reports whether every relay says that it erases too, and has nothing more, such as the note of an unmute.
func (j *job) knowsAll(ctx context.Context, own replica.Meta) bool {
	reach := j.reach.Load()
	if reach.missing() > 0 || j.someKeep(reach) {
		return false
	}
	copies, unheard := j.survey(ctx, reach, reach.relays, j.info)
	return unheard == nil && !j.someKeep(reach) && !slices.ContainsFunc(copies[j.info.ID], func(s source) bool {
		return s.Meta.State == recording.Live || s.ID != j.Self && own.Taken[s.ID] != s.Meta.Digest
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
	if j.Bucket != nil || !meta.Unedited || meta.Verdict() != recording.Ready {
		return false, nil
	}
	own, err := held.Changes(replica.Cursor{})
	if err != nil || own.Pieces.ProvenMutes(meta.Info).Defied(own.Pieces) != nil && !j.knowsAll(ctx, meta) {
		return true, err
	}
	return false, held.Erase(meta.Digest)
}

func (j *job) eraseFromBucket(ctx context.Context, r *receipt) error {
	if !r.unedited.Load() || !j.knowsAll(ctx, r.of) {
		return nil
	}
	err := j.chores.upload.Erase(ctx)
	r.unedited.Store(err != nil)
	return err
}

package service

import (
	"context"
	"slices"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
)

// What a source sent against a ruling, and each deleted caption, is erased from a stopped recording's copies and from the bucket.

// knowsAll reports whether every relay says that it has nothing more, such as the note of an unmute, and the history is whole.
func (s *Service) knowsAll(ctx context.Context, own replica.Meta) bool {
	reach := s.reach.Load()
	if reach.missing() > 0 {
		return false
	}
	copies, unheard := s.survey(ctx, reach, reach.relays, own.Info)
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	return unheard == nil && s.Moderation.Sync(ctx, own.Meeting) == nil && !slices.ContainsFunc(copies[own.ID], func(other source) bool {
		return other.Meta.State == recording.Live || other.Meta.Digest != own.Digest && own.Taken[other.ID] != other.Meta.Digest
	})
}

// eraseFromCopy reports whether some of that must wait.
func (j *job) eraseFromCopy(ctx context.Context, held *replica.Replica) (waits bool, _ error) {
	meta, retracted := held.Meta(), len(j.Moderation.RetractedCaptions(j.info.Meeting))
	if meta.Erased == meta.Edition(retracted) {
		return false, nil
	}
	own, err := held.Changes(replica.Cursor{})
	if err != nil {
		return true, err
	}
	meta.Missing = meta.Lacking()
	ledger := j.Moderation.LedgerOf(meta.Info)
	waits = own.Pieces.Mutes(ledger).Defied(own.Pieces) != nil && !j.knowsAll(ctx, meta)
	erasure := own.Pieces.Erasure(meta.Info, meta.End.Time(), j.Moderation.LedgerOf(meta.Info))
	if waits {
		erasure.Muted = nil
	}
	erased, err := held.Erase(meta.Digest, erasure)
	if erased != nil && !waits {
		held.Update(func(m *replica.Meta) { m.Erased = erased.Edition(retracted) })
	}
	return waits, err
}

func (s *Service) upload(info recording.Info, read func(window int) ([]byte, error)) *bucket.Upload {
	upload := s.Bucket.Upload(info, read)
	upload.Ledger = func() recording.Ledger { return s.Moderation.LedgerOf(info) }
	return upload
}

// eraseFromBucket takes this relay's copy, or the Info alone if it has none.
func (s *Service) eraseFromBucket(ctx context.Context, upload *bucket.Upload, own replica.Meta) error {
	if !upload.Unedited() {
		return nil
	}
	return upload.Erase(ctx, s.knowsAll(ctx, own))
}

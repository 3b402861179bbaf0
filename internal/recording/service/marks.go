package service

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
)

// A recording in the bucket is this cluster's if the ledger has noted it, or it has the mark of one of the cluster's keys,
// present or past. The marks outlast the loss of every disk.

var errForeign = fmt.Errorf("%w: the bucket has it for a cluster with another key", recording.ErrNotFound)

// marks gives the bucket.Record.Cluster of each key.
func (s *Service) marks() (marks []string) {
	for _, key := range s.Keys() {
		mac := hmac.New(sha256.New, key[:])
		mac.Write([]byte("the maker of a recording"))
		marks = append(marks, hex.EncodeToString(mac.Sum(nil)[:8]))
	}
	return marks
}

// withPast adds the marks of the keys that came before some.
func (s *Service) withPast(ctx context.Context, marks []string) (all []string, err error) {
	for _, mark := range marks {
		past, unread := s.Bucket.Lineage(ctx, mark)
		all, err = slices.Concat(all, past, []string{mark}), cmp.Or(err, unread)
	}
	slices.Sort(all)
	return slices.Compact(all), err
}

// followKeys tells the bucket of each rotation.
func (s *Service) followKeys() {
	seen := s.marks()
	var saved []string
	for s.Bucket != nil && sleep(s.stopping, steadily) {
		marks := s.marks()
		seen = slices.Compact(slices.Sorted(slices.Values(append(seen, marks...))))
		if len(seen) == 1 || slices.Equal(marks, saved) {
			continue
		}
		if all, err := s.withPast(s.stopping, seen); err == nil && s.Bucket.SetLineage(s.stopping, marks[0], all) == nil {
			saved = marks
		}
	}
}

// record is the bucket's, or errForeign.
func (s *Service) record(ctx context.Context, info recording.Info) (bucket.Record, error) {
	record, err := s.Bucket.Record(ctx, info)
	if record.Cluster == "" || s.Moderation.Noted(info.Meeting, info.ID) || slices.Contains(s.marks(), record.Cluster) {
		return record, err
	}
	if marks, err := s.withPast(ctx, s.marks()); !slices.Contains(marks, record.Cluster) {
		return bucket.Record{}, cmp.Or(err, errForeign)
	}
	return record, nil
}

package service

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/sys/durable"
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

// rotationsFile, in the data directory, has the marks of the keys that the relay has gone through, one to a line.
const rotationsFile = "key-marks"

// recallMarks leaves out those of a disk that was copied from another cluster.
func (s *Service) recallMarks() []string {
	text, _ := os.ReadFile(filepath.Join(s.Dir, rotationsFile)) // other relays have it too
	own, past := s.marks(), strings.Fields(string(text))
	if slices.ContainsFunc(own, func(mark string) bool { return slices.Contains(past, mark) }) {
		return past
	}
	return own
}

// followKeys tells the bucket of each rotation, also if that is down until after a restart.
func (s *Service) followKeys() {
	seen := s.recallMarks()
	var saved, kept []string
	for s.Bucket != nil && sleep(s.stopping, steadily) {
		marks := s.marks()
		seen = slices.Compact(slices.Sorted(slices.Values(append(seen, marks...))))
		if len(seen) == 1 || slices.Equal(marks, saved) {
			continue
		}
		if !slices.Equal(seen, kept) && durable.Replace(filepath.Join(s.Dir, rotationsFile), []byte(strings.Join(seen, "\n"))) == nil {
			kept = seen
		}
		if all, err := s.withPast(s.stopping, seen); err == nil && s.Bucket.SetLineage(s.stopping, marks[0], all) == nil {
			saved = marks
		}
	}
}

// record is the bucket's, or errForeign.
func (s *Service) record(ctx context.Context, info recording.Info) (bucket.Record, error) {
	record, err := s.Bucket.Record(ctx, info)
	if err != nil || s.Moderation.Noted(info.Meeting, info.ID) || slices.Contains(s.marks(), record.Cluster) {
		return record, err
	}
	if record.Cluster == "" {
		if err := s.checkRegion(ctx, record.Region); err != nil {
			return bucket.Record{}, err
		}
		return record, nil
	}
	if marks, err := s.withPast(ctx, s.marks()); !slices.Contains(marks, record.Cluster) {
		return bucket.Record{}, cmp.Or(err, errForeign)
	}
	return record, nil
}

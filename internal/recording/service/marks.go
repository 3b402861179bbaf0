package service

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/sys/durable"
	"trunkline/internal/sys/mono"
)

// A recording in the bucket is this cluster's if the ledger has noted it, or it has the mark of one of the cluster's keys,
// present or past. The marks outlast the loss of every disk.

var errForeign = fmt.Errorf("%w: the bucket has it for a cluster with another key", recording.ErrNotFound)

// errUnclaimed says that only the operator can tell.
var errUnclaimed = errors.New("the bucket has this recording, which may be another cluster's")

// A cluster that was restored with an earlier key looks just like a second one that was made from the same backup.
var errLaterKey = fmt.Errorf(`%w: its cluster has since replaced this one's key: `+
	`if it is yours, add the later key to the key file, or take "cluster" out of its recording.json`, errUnclaimed)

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
	for s.Bucket != nil && mono.Sleep(s.stopping, steadily) {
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

// record is the bucket's, or else its Start, or errForeign. With errUnclaimed it has only what a list needs.
func (s *Service) record(ctx context.Context, info recording.Info) (bucket.Record, error) {
	record, err := s.Bucket.Record(ctx, info)
	if errors.Is(err, recording.ErrNotFound) {
		record, err = s.Bucket.Start(ctx, info)
	}
	if err != nil || s.Moderation.Noted(info.Meeting, info.ID) || slices.Contains(s.marks(), record.Cluster) {
		return record, err
	}
	switch err := s.checkOwner(ctx, record); {
	case errors.Is(err, errUnclaimed):
		info.Generation, info.State, info.InBucket = record.Generation, recording.Unreached, true
		return bucket.Record{Info: info}, err
	case err != nil:
		return bucket.Record{}, err
	}
	return record, nil
}

// checkOwner is for a record that has no note, and no mark of a present key.
func (s *Service) checkOwner(ctx context.Context, record bucket.Record) error {
	if record.Cluster == "" {
		return s.checkUnmarked(ctx, record.Region)
	}
	own, unread := s.withPast(ctx, s.marks())
	if slices.Contains(own, record.Cluster) {
		return nil
	}
	theirs, err := s.Bucket.Lineage(ctx, record.Cluster)
	if unread == nil && slices.ContainsFunc(s.marks(), func(mark string) bool { return slices.Contains(theirs, mark) }) {
		return errLaterKey
	}
	return cmp.Or(unread, err, errForeign)
}

package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/recording"
)

// Upload moves one copy into the bucket. It is for one goroutine at a time.
type Upload struct {
	bucket *Bucket
	info   recording.Info
	read   func(window int) ([]byte, error)
	sent   map[int]uint64 // the hash of each window's piece
}

// Upload takes the way to read the copy's pieces.
func (b *Bucket) Upload(info recording.Info, read func(window int) ([]byte, error)) *Upload {
	return &Upload{b, info, read, map[int]uint64{}}
}

// Ahead sends pieces that will hardly change, so that Finish has little left to do.
func (u *Upload) Ahead(ctx context.Context, pieces recording.Manifest) error {
	for _, s := range pieces {
		if u.sent[s.Window] == s.Hash {
			continue
		}
		piece, unread := u.read(s.Window)
		s, err := recording.Summarize(s.Window, piece)
		if err := cmp.Or(unread, err); err != nil {
			return err
		}
		if err := u.send(ctx, s, piece); err != nil {
			return err
		}
	}
	return nil
}

func (u *Upload) send(ctx context.Context, s recording.Summary, piece []byte) (err error) {
	if u.sent[s.Window] != s.Hash {
		err = u.bucket.put(ctx, u.info, pieceName(s.Window, s.Hash), piece, minio.PutObjectOptions{})
	}
	if err == nil {
		u.sent[s.Window] = s.Hash
	}
	return err
}

// stored reads what the bucket has, and reports whether that is all of a copy.
func (u *Upload) stored(ctx context.Context, own recording.Manifest, end time.Duration) (record Record, has recording.Manifest, all bool, err error) {
	record, err = u.bucket.Record(ctx, u.info)
	if errors.Is(err, recording.ErrNotFound) {
		return Record{Format: format, Info: u.info, End: end}, nil, false, nil
	} else if err != nil {
		return record, nil, false, err
	}
	has, err = u.bucket.Manifest(ctx, record)
	return record, has, err == nil && record.End <= end && !slices.ContainsFunc(before(own, record.End), func(s recording.Summary) bool {
		_, lacks := has.Lacks(s)
		return lacks
	}), err
}

func before(pieces recording.Manifest, end time.Duration) recording.Manifest {
	return slices.DeleteFunc(slices.Clone(pieces), func(s recording.Summary) bool { return recording.StartOf(s.Window) >= end })
}

// Done reports whether the bucket has all that the copy has.
func (u *Upload) Done(ctx context.Context, own recording.Manifest, end time.Duration) (bool, error) {
	_, _, all, err := u.stored(ctx, own, end)
	return all, err
}

// Finish merges the copy into what the bucket has.
func (u *Upload) Finish(ctx context.Context, own recording.Manifest, end time.Duration) error {
	record, has, all, err := u.stored(ctx, own, end)
	if all || err != nil {
		return err
	}
	record.End, record.State = min(record.End, end), recording.Ready
	for _, s := range before(own, record.End) {
		if _, found := has.Find(s.Window); record.tag == "" && !found && u.sent[s.Window] == s.Hash {
			has.Put(s)
		} else if err := u.merge(ctx, &has, s); err != nil {
			return err
		}
	}
	var digest uint64
	digest, record.Duration, record.Bytes = has.Totals(record.End)
	record.Manifest = fmt.Sprintf("%016x.manifest", digest)
	if err := u.bucket.put(ctx, u.info, record.Manifest, has.Append(nil), minio.PutObjectOptions{}); err != nil {
		return err
	}
	options := minio.PutObjectOptions{ContentType: "application/json"}
	if record.tag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(record.tag)
	}
	text, _ := json.MarshalIndent(record, "", "  ") // of plain data
	return u.bucket.put(ctx, u.info, recordName, text, options)
}

func (u *Upload) merge(ctx context.Context, has *recording.Manifest, s recording.Summary) error {
	if _, lacks := has.Lacks(s); !lacks {
		return nil
	}
	piece, unread := u.read(s.Window)
	samples, err := recording.Parse(piece)
	if err := cmp.Or(unread, err); err != nil {
		return err
	}
	read := func(s recording.Summary) ([]byte, error) { return u.bucket.Piece(ctx, u.info, s.Window, s.Hash) }
	return has.Merge(s.Window, samples, read, func(s recording.Summary, piece []byte) error {
		has.Put(s)
		return u.send(ctx, s, piece)
	})
}

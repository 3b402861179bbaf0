// Package bucket keeps finished recordings in an S3 store, under PREFIX/MEETING/ID/.
//
// Pieces and manifests are named by their hashes, and never change. recording.json names the manifest. It is written last,
// and only if it is as it was read, so a reader never finds a part missing, and two writers lose nothing.
package bucket

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"trunkline/internal/base/pack"
	"trunkline/internal/config"
	"trunkline/internal/recording"
)

const (
	format     = 1
	recordName = "recording.json"
	// patience is for one object.
	patience = time.Minute
)

// Record is a recording.json.
type Record struct {
	Format int `json:"format"`
	recording.Info
	// End is on the recording's clock.
	End      time.Duration `json:"end_ns"`
	Manifest string        `json:"manifest"`

	tag string
}

// Bucket is the operator's store. Any goroutine may call its methods.
type Bucket struct {
	client    *minio.Client
	transport *http.Transport
	target    config.BucketTarget
}

// New makes no request. It uses the target's key, and looks for no other.
func New(target config.BucketTarget) (*Bucket, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression = true
	client, err := minio.New(target.Host, &minio.Options{
		Creds: credentials.NewStaticV4(target.AccessKey, target.Secret, ""), Secure: target.Secure, Region: target.Region, Transport: transport, MaxRetries: 2,
	})
	return &Bucket{client, transport, target}, err
}

// Close ends its idle connections.
func (b *Bucket) Close() { b.transport.CloseIdleConnections() }

func (b *Bucket) folderOf(meeting string) string {
	return b.target.Prefix + strings.ReplaceAll(url.QueryEscape(meeting), ".", "%2E") + "/"
}

func (b *Bucket) keyOf(info recording.Info, name string) string {
	return b.folderOf(info.Meeting) + info.ID + "/" + name
}

func pieceName(window int, hash uint64) string { return fmt.Sprintf("%06d-%016x.piece", window, hash) }

func (b *Bucket) get(ctx context.Context, info recording.Info, name string) (data []byte, tag string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, object, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.target.Bucket, b.keyOf(info, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, "", recording.ErrNotFound
	} else if err != nil {
		return nil, "", fmt.Errorf("read the bucket: %w", err)
	}
	defer body.Close()
	data, err = io.ReadAll(body)
	return data, object.ETag, err
}

func (b *Bucket) put(ctx context.Context, info recording.Info, name string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	options.SendContentMd5, options.DisableMultipart = true, true
	_, err := b.client.PutObject(ctx, b.target.Bucket, b.keyOf(info, name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

// Record needs only the Meeting and the ID.
func (b *Bucket) Record(ctx context.Context, info recording.Info) (record Record, err error) {
	text, tag, err := b.get(ctx, info, recordName)
	if err := cmp.Or(err, json.Unmarshal(text, &record)); err != nil {
		return Record{}, err
	}
	if record.Format != format {
		return Record{}, fmt.Errorf("the bucket has this recording in format %d, which needs a later release", record.Format)
	}
	record.tag, record.InBucket = tag, true
	return record, nil
}

// Manifest reads the one that a Record names.
func (b *Bucket) Manifest(ctx context.Context, record Record) (recording.Manifest, error) {
	data, _, err := b.get(ctx, record.Info, record.Manifest)
	r := pack.NewReader(data)
	manifest := recording.ReadManifest(&r)
	return manifest, cmp.Or(err, r.Err())
}

// Piece reads a stored piece.
func (b *Bucket) Piece(ctx context.Context, info recording.Info, window int, hash uint64) ([]byte, error) {
	data, _, err := b.get(ctx, info, pieceName(window, hash))
	if errors.Is(err, recording.ErrNotFound) {
		return nil, recording.ErrChanged
	}
	return data, err
}

// Folders gives the Meeting and ID of each recording, whole or not, of one meeting or with "" of all.
func (b *Bucket) Folders(ctx context.Context, meeting string) (found []recording.Info, err error) {
	meetings := []string{meeting}
	if meeting == "" {
		meetings, err = b.children(ctx, b.target.Prefix)
	}
	for _, meeting := range meetings {
		ids, failure := b.children(ctx, b.folderOf(meeting))
		for _, id := range ids {
			if started, ok := recording.ParseID(id); ok {
				found = append(found, recording.Info{Meeting: meeting, ID: id, Started: started})
			}
		}
		err = cmp.Or(err, failure)
	}
	return found, err
}

func (b *Bucket) children(ctx context.Context, folder string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.target.Bucket, minio.ListObjectsOptions{Prefix: folder}) {
		if object.Err != nil {
			return nil, fmt.Errorf("list the bucket: %w", object.Err)
		}
		if name, err := url.QueryUnescape(path.Base(object.Key)); err == nil && strings.HasSuffix(object.Key, "/") {
			names = append(names, name)
		}
	}
	return names, ctx.Err()
}

// Delete removes all objects of a recording.
func (b *Bucket) Delete(ctx context.Context, info recording.Info) (err error) {
	results, err := b.client.RemoveObjectsWithIter(ctx, b.target.Bucket, func(yield func(minio.ObjectInfo) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.target.Bucket, minio.ListObjectsOptions{Prefix: b.keyOf(info, ""), Recursive: true}) {
			err = cmp.Or(err, object.Err)
			if object.Err != nil || !yield(object) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		err = cmp.Or(err, result.Err)
	}
	return cmp.Or(err, ctx.Err())
}

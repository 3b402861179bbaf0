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
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/zeebo/xxh3"

	"trunkline/internal/base/pack"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/sys/outbound"
)

const (
	format         = 1
	recordName     = "recording.json"
	pieceFormat    = "%06d-%016x.piece"
	manifestSuffix = ".manifest"
	lineageSuffix  = ".lineage"
	// patience is for one object, and replyPatience for the first byte of a reply.
	patience      = time.Minute
	replyPatience = 15 * time.Second
)

var (
	errNotS3 = errors.New("the reply is not an S3 store's")
	// ErrDamaged says that the bucket has a recording, but not its list of pieces.
	ErrDamaged = errors.New("the bucket's list of this recording's pieces is lost or damaged")
)

// Record is a recording.json.
type Record struct {
	Format int `json:"format"`
	recording.Info
	// End is on the recording's clock.
	End      time.Duration `json:"end_ns"`
	Manifest string        `json:"manifest"`
	// Account is of what the manifest lists. A release that kept none stored only whole recordings.
	Account recording.Account `json:"account"`
	// Cluster is a digest of the key of the cluster that made it, or empty from such a release.
	Cluster string `json:"cluster,omitempty"`
	// Erased is the Manifest, if that is as Erase has left it. The meeting had so many Retracted captions at the last Erase.
	Erased    string `json:"erased,omitempty"`
	Retracted int    `json:"retracted,omitempty"`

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
	transport := outbound.Transport(replyPatience)
	transport.DisableCompression = true
	client, err := minio.New(target.Host, &minio.Options{
		Creds: credentials.NewStaticV4(target.AccessKey, target.Secret, ""), Secure: target.Secure, Region: target.Region, Transport: strictReplies{transport}, MaxRetries: 2,
	})
	return &Bucket{client, transport, target}, err
}

// Name is alike on all relays that use the same folder of the same store.
func (b *Bucket) Name() string {
	return fmt.Sprintf("%016x", xxh3.HashString(path.Join(b.target.Host, b.target.Bucket, b.target.Prefix)))
}

// Close ends its idle connections.
func (b *Bucket) Close() { b.transport.CloseIdleConnections() }

func pieceName(window int, hash uint64) string { return fmt.Sprintf(pieceFormat, window, hash) }

func (b *Bucket) get(ctx context.Context, key string) (data []byte, tag string, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, object, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.target.Bucket, key, minio.GetObjectOptions{})
	if refusal := minio.ToErrorResponse(err); refusal.Code == minio.NoSuchKey && refusal.XMLName.Local == "" { // minio-go makes that code up for any 404
		return nil, "", fmt.Errorf("read the bucket: %w", errNotS3)
	} else if refusal.Code == minio.NoSuchKey {
		return nil, "", recording.ErrNotFound
	} else if err != nil {
		return nil, "", fmt.Errorf("read the bucket: %w", err)
	}
	defer body.Close()
	data, err = io.ReadAll(body)
	return data, object.ETag, err
}

func (b *Bucket) put(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	options.SendContentMd5, options.DisableMultipart = true, true
	stored, err := b.client.PutObject(ctx, b.target.Bucket, key, bytes.NewReader(data), int64(len(data)), options)
	if err == nil && stored.ETag == "" {
		return errNotS3
	}
	return err
}

// Record needs only the Meeting and the ID.
func (b *Bucket) Record(ctx context.Context, info recording.Info) (record Record, err error) {
	text, tag, err := b.read(ctx, info, recordName)
	switch {
	case err != nil:
		return Record{}, err
	case json.Unmarshal(text, &record) != nil || record.Format < format:
		return Record{tag: tag}, ErrDamaged
	case record.Format > format:
		return Record{}, fmt.Errorf("the bucket has this recording in format %d, which needs a later release", record.Format)
	case record.State == recording.Ready && record.Account.Covers == nil:
		record.Account = recording.Account{End: recording.End{At: record.End}, Covers: recording.Before(record.End)}
	}
	record.tag, record.InBucket = tag, true
	record.judge()
	return record, nil
}

// judge has the Record follow its Account.
func (r *Record) judge() {
	r.End, r.State, r.Missing = r.Account.End.Time(), r.Account.Verdict(), r.Account.Lacking()
	r.Interrupted, r.Unheard = r.Account.Interruptions(), r.Account.Doubts().Within(r.Account.Extent())
}

// Manifest reads the one that a Record names.
func (b *Bucket) Manifest(ctx context.Context, record Record) (recording.Manifest, error) {
	data, _, err := b.read(ctx, record.Info, record.Manifest)
	if err != nil && !errors.Is(err, recording.ErrNotFound) {
		return nil, err
	}
	r := pack.NewReader(data)
	manifest := recording.ReadManifest(&r)
	if !r.OK() || manifestName(manifest) != record.Manifest {
		return nil, ErrDamaged
	}
	return manifest, nil
}

func manifestName(m recording.Manifest) string {
	digest, _, _ := m.Totals(0)
	return fmt.Sprintf("%016x%s", digest, manifestSuffix)
}

// Verify lists a recording's folder. It takes the pieces that are not there out of the manifest and the Record's account.
// It reads the suspect ones too.
func (b *Bucket) Verify(ctx context.Context, record *Record, manifest *recording.Manifest, suspect func(hash uint64) bool) error {
	stock, err := b.stockBeside(ctx, *record)
	if err != nil {
		return err
	}
	for _, s := range *manifest {
		if !stock.has(s) || !suspect(s.Hash) {
			continue
		}
		piece, err := b.Piece(ctx, record.Info, s.Window, s.Hash)
		if err != nil {
			return err
		} else if _, err := recording.Parse(piece); err != nil {
			delete(stock, pieceName(s.Window, s.Hash))
		}
	}
	stock.verify(record, manifest)
	return nil
}

// Lacks reports whether a listing shows nothing of a recording.
func (b *Bucket) Lacks(ctx context.Context, info recording.Info) bool {
	stock, err := b.stockOf(ctx, info)
	return err == nil && len(stock) == 0
}

// stock has the sizes of a folder's objects, by name.
type stock map[string]int

func (s stock) has(piece recording.Summary) bool {
	return s[pieceName(piece.Window, piece.Hash)] == piece.Bytes
}

// pieces gives their windows and hashes, in order.
func (s stock) pieces() (pieces []recording.Summary) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		var piece recording.Summary
		if _, other := fmt.Sscanf(name, pieceFormat, &piece.Window, &piece.Hash); other == nil {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func (s stock) verify(record *Record, manifest *recording.Manifest) {
	listed := manifest.Windows()
	*manifest = slices.DeleteFunc(slices.Clone(*manifest), func(piece recording.Summary) bool { return !s.has(piece) })
	record.Account.Lose(listed.Without(manifest.Windows()))
	record.judge()
}

// stockBeside lists the folder of a Record that has just been read. A listing that lacks it proves no loss.
func (b *Bucket) stockBeside(ctx context.Context, record Record) (stock, error) {
	listed, err := b.stockOf(ctx, record.Info)
	if _, has := listed[recordName]; err == nil && !has && record.tag != "" {
		return nil, errors.New("the bucket does not list all that it has")
	}
	return listed, err
}

func (b *Bucket) stockOf(ctx context.Context, info recording.Info) (stock, error) {
	folder, err := b.folderOf(ctx, info)
	if err != nil {
		return nil, err
	}
	objects, err := b.list(ctx, minio.ListObjectsOptions{Prefix: folder, Recursive: true})
	sizes := stock{}
	for _, object := range objects {
		sizes[path.Base(object.Key)] = int(object.Size)
	}
	return sizes, err
}

// Piece reads a stored piece.
func (b *Bucket) Piece(ctx context.Context, info recording.Info, window int, hash uint64) ([]byte, error) {
	data, _, err := b.read(ctx, info, pieceName(window, hash))
	if errors.Is(err, recording.ErrNotFound) {
		return nil, recording.ErrChanged
	}
	return data, err
}

// Lineage gives the values of Record.Cluster that a cluster has had besides one. They are in PREFIX/VALUE.lineage, one to a line.
func (b *Bucket) Lineage(ctx context.Context, mark string) ([]string, error) {
	text, _, err := b.get(ctx, b.target.Prefix+mark+lineageSuffix)
	if errors.Is(err, recording.ErrNotFound) {
		return nil, nil
	}
	return strings.Fields(string(text)), err
}

// SetLineage replaces them.
func (b *Bucket) SetLineage(ctx context.Context, mark string, marks []string) error {
	return b.put(ctx, b.target.Prefix+mark+lineageSuffix, []byte(strings.Join(marks, "\n")), minio.PutObjectOptions{})
}

func (b *Bucket) list(ctx context.Context, options minio.ListObjectsOptions) (objects []minio.ObjectInfo, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.target.Bucket, options) {
		if object.Err != nil {
			return nil, fmt.Errorf("list the bucket: %w", object.Err)
		}
		objects = append(objects, object)
	}
	return objects, ctx.Err()
}

func (b *Bucket) deleteAll(ctx context.Context, prefix string) error {
	err := b.delete(ctx, prefix, true)
	if refusal, _ := errors.AsType[minio.ErrorResponse](err); err == nil || refusal.Code == minio.AccessDenied || refusal.StatusCode/100 == 4 || refusal.StatusCode == http.StatusNotImplemented {
		return b.delete(ctx, prefix, false) // a store that keeps no versions may refuse to delete one, or only say that it has
	}
	return err
}

func (b *Bucket) delete(ctx context.Context, prefix string, versions bool) error {
	objects, err := b.list(ctx, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: versions})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results, err := b.client.RemoveObjectsWithIter(ctx, b.target.Bucket, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		err = cmp.Or(err, result.Err)
		if err == nil && result.DeleteMarker && !versions {
			err = errors.New("the bucket keeps old versions, which this key may not list and delete")
		}
	}
	return cmp.Or(err, ctx.Err())
}

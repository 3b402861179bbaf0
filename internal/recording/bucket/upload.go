package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/recording"
)

// Upload moves one copy into the bucket. It is for one goroutine at a time.
type Upload struct {
	// Ledger says what is to be erased.
	Ledger func() recording.Ledger

	bucket    *Bucket
	info      recording.Info
	read      func(window int) ([]byte, error)
	stock     stock // as last listed, and what has been sent since
	unedited  bool
	described []byte // as it was last sent
}

// Upload takes the way to read the copy's pieces.
func (b *Bucket) Upload(info recording.Info, read func(window int) ([]byte, error)) *Upload {
	return &Upload{Ledger: func() recording.Ledger { return recording.Ledger{} }, bucket: b, info: info, read: read, stock: stock{}}
}

// Ahead sends pieces that will hardly change, so that Finish has little left to do.
func (u *Upload) Ahead(ctx context.Context, pieces recording.Manifest) error {
	for _, s := range pieces {
		if u.stock.has(s) {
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
	name := pieceName(s.Window, s.Hash)
	if !u.stock.has(s) {
		err = u.bucket.write(ctx, u.info, name, piece, minio.PutObjectOptions{})
	}
	if err == nil {
		u.stock[name] = s.Bytes
	}
	return err
}

// stored reads what the bucket has now. A list of pieces that is damaged counts as empty, and so is written anew.
func (u *Upload) stored(ctx context.Context) (record Record, has recording.Manifest, err error) {
	record, err = u.bucket.Record(ctx, u.info)
	if err == nil {
		has, err = u.bucket.Manifest(ctx, record)
	}
	if errors.Is(err, recording.ErrNotFound) || errors.Is(err, ErrDamaged) {
		record = Record{Format: format, Info: u.info, Account: recording.Account{End: record.Account.End}, tag: record.tag}
	} else if err != nil {
		return Record{}, nil, err
	}
	listed, err := u.bucket.stockBeside(ctx, record)
	if err != nil {
		return Record{}, nil, err
	}
	u.stock = listed
	listed.verify(&record, &has)
	ledger := u.Ledger()
	erasure := has.Erasure(record.Info, record.End, ledger)
	erasure.Muted = has.Mutes(ledger) // more may be proven by the time
	due := (record.Manifest != record.Erased || record.Retracted != len(ledger.Retracted)) && erasure.Due(has) != nil
	u.unedited = record.Manifest == manifestName(has) && (due || slices.ContainsFunc(listed.pieces(), func(s recording.Summary) bool { return beyond(erasure, has, s) }))
	return record, has, nil
}

// includes reports whether a Record and its manifest have all of a copy.
func (r *Record) includes(has, own recording.Manifest, account recording.Account) bool {
	joint := r.Account
	joint.Merge(account)
	return r.Manifest != "" && joint.End == r.Account.End && joint.SameBreaks(r.Account) && r.Missing.Within(account.Covers) == nil &&
		!slices.ContainsFunc(before(own, r.End), func(s recording.Summary) bool {
			_, lacks := has.Lacks(s)
			return lacks
		})
}

// take merges a copy's account. If the recording was started again, even by a backup, nothing is missing between its stop and that start.
func (r *Record) take(account recording.Account) {
	a := &r.Account
	resumed, stop := r.State == recording.Ready && (a.End.Of < account.End.Of || a.End.Idle > 0), a.Extent().End()
	a.Merge(account)
	a.Trim(a.Extent())
	if gaps := a.Lacking(); resumed && gaps != nil && recording.StartOf(gaps[0][0]) == stop && a.Covers.Has(gaps[0][1]) {
		a.Close(gaps[:1].Without(a.Lost))
	}
	r.judge()
}

func before(pieces recording.Manifest, end time.Duration) recording.Manifest {
	return slices.DeleteFunc(slices.Clone(pieces), func(s recording.Summary) bool { return recording.StartOf(s.Window) >= end })
}

// Done gives the bucket's Record if a fresh listing shows all that the copy has, and else nil.
func (u *Upload) Done(ctx context.Context, own recording.Manifest, account recording.Account) (*Record, error) {
	record, has, err := u.stored(ctx)
	if err != nil || !record.includes(has, own, account) {
		return nil, err
	}
	return &record, nil
}

// Finish merges the copy into what the bucket has. It then answers as Done does, whatever the replies to its writes said.
func (u *Upload) Finish(ctx context.Context, own recording.Manifest, described Record) (*Record, error) {
	account := described.Account
	record, has, err := u.stored(ctx)
	if err != nil {
		return nil, err
	} else if record.includes(has, own, account) {
		return &record, nil
	}
	record.take(account)
	record.Erased, record.Retracted = "", 0
	record.Generation, record.Private, record.Cluster = max(record.Generation, described.Generation), record.Private || described.Private, described.Cluster
	for _, s := range before(own, record.End) {
		if record.Manifest == "" && u.stock.has(s) {
			has.Put(s)
		}
	}
	for _, s := range before(own, record.End) {
		if err := u.merge(ctx, &has, s); err != nil {
			return nil, err
		}
	}
	if err := u.adopt(ctx, &record, &has); err != nil {
		return nil, err
	}
	unwritten := u.write(ctx, record, has)
	if done, err := u.Done(ctx, own, account); done != nil || err != nil {
		return done, err
	}
	return nil, cmp.Or(unwritten, errors.New("the bucket does not list all that it was sent"))
}

// Amend changes the account of a recording that the bucket has whole.
func (u *Upload) Amend(ctx context.Context, change func(*recording.Account)) error {
	record, has, err := u.stored(ctx)
	before := record.Account
	change(&record.Account)
	if err != nil || record.Manifest != manifestName(has) || reflect.DeepEqual(before, record.Account) {
		return err
	} else if err := u.adopt(ctx, &record, &has); err != nil {
		return err
	}
	return u.write(ctx, record, has)
}

// adopt takes the pieces that a copy sent Ahead before it was lost or rolled back: those of missing windows, and of those in which a relay
// was away that is back.
func (u *Upload) adopt(ctx context.Context, record *Record, has *recording.Manifest) error {
	var parted recording.Windows
	for _, windows := range record.Account.Heard {
		parted = parted.With(windows.Within(record.Account.Extent()))
	}
	for _, sent := range u.stock.pieces() {
		if listed, _ := has.Find(sent.Window); !record.Missing.Has(sent.Window) && (!parted.Has(sent.Window) || listed.Hash == sent.Hash) {
			continue
		}
		piece, err := u.bucket.Piece(ctx, u.info, sent.Window, sent.Hash)
		if err != nil {
			return err
		}
		samples, damaged := recording.Parse(piece)
		s, _ := recording.Summarize(sent.Window, piece) // Parse fails too
		if _, lacks := has.Lacks(s); damaged != nil || !lacks {
			continue
		}
		if err := u.add(ctx, has, s.Window, samples); err != nil {
			return err
		}
		record.Account.Cover(recording.Window(s.Window).Within(record.Missing).Without(record.Account.Lost))
	}
	record.judge()
	return nil
}

func (u *Upload) write(ctx context.Context, record Record, has recording.Manifest) error {
	_, record.Duration, record.Bytes = has.Totals(record.End)
	record.Manifest = manifestName(has)
	if err := u.bucket.write(ctx, u.info, record.Manifest, has.Append(nil), minio.PutObjectOptions{}); err != nil {
		return err
	}
	return u.bucket.replace(ctx, u.info, recordName, record, record.tag)
}

// replace writes a document in JSON, if it still has a tag. With none, it must be absent.
func (b *Bucket) replace(ctx context.Context, info recording.Info, name string, document any, tag string) error {
	options := minio.PutObjectOptions{ContentType: "application/json"}
	if tag == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(tag)
	}
	text, _ := json.MarshalIndent(document, "", "  ") // of plain data
	return b.write(ctx, info, name, text, options)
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
	return u.add(ctx, has, s.Window, samples)
}

func (u *Upload) add(ctx context.Context, has *recording.Manifest, window int, samples []recording.Sample) error {
	read := func(s recording.Summary) ([]byte, error) { return u.bucket.Piece(ctx, u.info, s.Window, s.Hash) }
	return has.Merge(window, samples, read, func(s recording.Summary, piece []byte) error {
		has.Put(s)
		return u.send(ctx, s, piece)
	})
}

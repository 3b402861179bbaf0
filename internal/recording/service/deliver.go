package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
)

// receipt says that a listing of the bucket has shown all of a copy.
type receipt struct {
	of       replica.Meta
	record   *bucket.Record
	at       time.Time
	unedited atomic.Bool // this relay is yet to erase something from the bucket
}

func (r *receipt) isFor(meta replica.Meta) bool {
	return r != nil && r.of.Digest == meta.Digest && r.of.End == meta.End && slices.Equal(r.of.Covers, meta.Covers) && r.of.SameBreaks(meta.Account)
}

// told reports whether the webhook has heard of a state.
func told(meta replica.Meta, state recording.State) bool {
	return meta.Announced || meta.Warned && state == recording.Incomplete
}

// deliver has the first holder put the recording into the bucket, and then tell the webhook, even if that has failed.
func (j *job) deliver(ctx context.Context, p plan) error {
	r := &receipt{of: p.held.Meta()}
	record, err := j.store(ctx, p, r.of)
	r.record, r.at = record, time.Now()
	r.unedited.Store(record != nil && p.rank >= 0 && j.chores.upload.Unedited())
	j.mu.Lock()
	j.chores.receipt = nil
	if record != nil {
		j.chores.receipt = r
	}
	j.mu.Unlock()
	var unerased error
	if r.unedited.Load() {
		unerased = j.eraseFromBucket(ctx, j.chores.upload, r.of)
		r.unedited.Store(j.chores.upload.Unedited())
	}
	if p.rank == 0 && (j.Bucket == nil || record != nil || err != nil) {
		j.announce(ctx, p, record)
	}
	return cmp.Or(err, unerased)
}

// store gives the bucket's Record once that has all of the copy.
func (j *job) store(ctx context.Context, p plan, meta replica.Meta) (none *bucket.Record, _ error) {
	c := &j.chores
	if j.Bucket == nil || meta.State == recording.Live && p.rank != 0 {
		return none, nil
	}
	if err := j.tryRecall(ctx, j.info); err != nil && !errors.Is(err, recording.ErrWithheld) { // a damaged file or a lack of voters holds up no upload
		return none, err
	} else if j.Moderation.Deleted(j.info.Meeting, j.info.ID) {
		return none, nil
	}
	if c.upload == nil {
		c.upload = j.upload(j.info, p.held.Piece)
	}
	own, err := p.held.Changes(replica.Cursor{})
	switch {
	case err != nil:
	case meta.State == recording.Live:
		j.onStoredStop(ctx, meta.End.Of)
		if due := slices.DeleteFunc(own.Pieces, func(s recording.Summary) bool { return recording.StartOf(s.Window) > p.until-settle }); len(due) > 0 {
			err = cmp.Or(c.upload.Describe(ctx, meta.Info, j.marks()[0]), c.upload.Ahead(ctx, due))
		}
	case own.Digest != meta.Digest: // so the account may be of other pieces
	case meta.State.Over() && p.rank == 0:
		return c.upload.Finish(ctx, own.Pieces, bucket.Record{Info: meta.Info, Account: meta.Account, Cluster: j.marks()[0]})
	case meta.State.Over() || p.rank < 0:
		return c.upload.Done(ctx, own.Pieces, meta.Account)
	}
	return none, err
}

// onStoredStop ends a recording that the bucket says has stopped. A backup from before that brings it back live.
func (j *job) onStoredStop(ctx context.Context, version uint64) {
	if time.Since(j.chores.lookedAt) < rarely {
		return
	}
	j.chores.lookedAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	record, err := j.Bucket.Record(ctx, j.info)
	j.mu.Lock()
	attended := j.recorder.attended()
	j.mu.Unlock()
	switch {
	case err != nil || record.Account.End.Of < version:
	case record.End < recording.Forever:
		j.Moderation.RepeatStop(j.info.Meeting, version)
	case record.Account.End.Idle > 0 && !attended:
		j.Moderation.AbandonRecording(j.info.Meeting, version)
	}
}

func (j *job) announce(ctx context.Context, p plan, record *bucket.Record) {
	if !p.held.Meta().State.Over() || j.missesWebhook() {
		return
	}
	_ = p.held.Save() // for its totals; a round of repairs saves again
	meta := p.held.Meta()
	info := meta.Info
	info.Missing, info.Interrupted, info.Unheard = meta.Lacking(), meta.Interruptions(), meta.Doubts().Within(meta.Extent())
	if record != nil {
		info = record.Info
	}
	if int64(meta.End.Of) > j.info.Started.Add(time.Second).UnixMilli() {
		info.Resumed = meta.End.Of
	}
	if !meta.State.Over() || told(meta, info.State) || info.State == recording.Incomplete && !p.final || j.Announce != nil && !j.Announce(ctx, info) {
		return
	}
	if info.State == recording.Ready {
		j.Log.Info("a recording is ready", "meeting", info.Meeting, "recording", info.ID, "duration", info.Duration, "bytes", info.Bytes)
	} else {
		j.Log.Error("a recording is incomplete", "meeting", info.Meeting, "recording", info.ID, "missing", info.Missing.Gaps())
	}
	p.held.Update(func(m *replica.Meta) {
		m.Announced, m.Warned = m.Announced || info.State == recording.Ready, info.State == recording.Incomplete
	})
}

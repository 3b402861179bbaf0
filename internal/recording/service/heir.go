package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
	"trunkline/internal/store/moderation"
)

// A start beyond a cut keeps the id of a recording that the other side may have deleted. The deletion does not cover what
// came after it, so that becomes a recording of its own: the heir, which every holder works out alike.

// resumed is the version of the last start, or zero if that was the first.
func (j *job) resumed(version uint64) uint64 {
	if int64(version) <= j.info.Started.Add(time.Second).UnixMilli() {
		return 0
	}
	return version
}

// bequeaths reports whether the copy of a deleted recording is still needed for its heir.
func (j *job) bequeaths(ctx context.Context, ruled moderation.Recorded) bool {
	held, deleted := j.held.Load(), j.Moderation.DeletedAt(j.info.Meeting, j.info.ID)
	if ruled.Deleted == j.info.ID {
		j.version = ruled.Version
	} else if held != nil {
		j.version = max(j.version, held.Meta().End.Of)
	}
	if deleted == 0 || j.resumed(j.version) <= deleted {
		return false
	}
	heir, from := j.info, max(0, time.UnixMilli(int64(deleted)).Sub(j.info.Started))
	heir.Started = heir.Started.Add(recording.StartOf(recording.WindowOf(from)))
	heir.ID = recording.NewID(heir.Started, uint32(xxh3.HashString(j.info.ID)))
	if ruled.Deleted == j.info.ID {
		j.Moderation.ResumeRecording(heir, ruled.Version)
	}
	if held == nil || j.bequeathed.Load() || j.Moderation.Deleted(heir.Meeting, heir.ID) {
		return false
	}
	if j.recorder.saved() {
		j.startRound(ctx, &j.chores.repairs, func(context.Context) error {
			err := bequeath(held, j.jobFor(heir, nil).copyToFill(), from)
			j.bequeathed.Store(err == nil)
			return err
		})
	}
	return true
}

func (j *job) copyToFill() *replica.Replica {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.held.Load() == nil {
		j.beginCopy()
	}
	return j.held.Load()
}

// bequeath adds what a copy has after a time to another, whose clock starts with that window.
func bequeath(held, heir *replica.Replica, from time.Duration) error {
	own, err := held.Changes(replica.Cursor{})
	first := recording.WindowOf(from)
	for _, s := range own.Pieces {
		if s.Window < first {
			continue
		}
		piece, unread := held.Piece(s.Window)
		samples, damaged := recording.Parse(piece)
		if err := cmp.Or(unread, damaged); err != nil {
			return err
		}
		samples = slices.DeleteFunc(samples, func(sample recording.Sample) bool { return recording.StartOf(s.Window)+sample.At < from })
		if err := heir.Add(s.Window-first, samples); err != nil {
			return err
		}
	}
	if err == nil {
		account := held.Meta().Account
		heir.Update(func(m *replica.Meta) { m.Merge(account.From(first)) })
	}
	return cmp.Or(err, heir.Save())
}

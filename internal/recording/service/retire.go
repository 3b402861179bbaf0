package service

import (
	"context"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// retire stops the recorder of a relay that is not chosen, and then drops its copy.
func (j *job) retire(ctx context.Context, reach *reach) {
	if j.held.Load() == nil {
		return
	}
	own, chosen := j.status(), j.rank(j.Self) >= 0
	if !chosen && len(j.chosen) >= 2 && !slices.ContainsFunc(j.chosen, func(r cluster.Relay) bool { return j.statusOf(r.ID).Running < overlap }) {
		j.stopRecorder()
	}
	switch {
	case !j.live.Load() && j.recorder.saved() && j.chores.stored(own.Meta) && (own.Meta.Announced || !chosen):
		j.drop(ctx, false)
	case chosen || j.recorder.runs() || !j.recorder.saved() && (j.live.Load() || j.disk.Fit()) || j.vouchers(reach, own, time.Time{}) < 2:
		j.droppingAt = time.Time{}
	case j.droppingAt.IsZero():
		j.droppingAt = time.Now()
	case j.vouchers(reach, own, j.droppingAt) >= 2:
		j.drop(ctx, false)
	}
}

// vouchers counts the chosen relays that have said that they have all of this copy, when they were asked after a time.
func (j *job) vouchers(reach *reach, own status, after time.Time) (count int) {
	for _, relay := range j.holders(reach) {
		p := j.peers[relay.ID]
		if j.rank(relay.ID) >= 0 && p.askedAt.After(after) && p.has(j.Self, own) && p.Meta.End.Or(own.Meta.End) == p.Meta.End {
			count++
		}
	}
	return count
}

func (j *job) handedOn() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.held.Load() == nil || j.recorder.saved() && len(j.chosen) > 0 && j.vouchers(j.reach.Load(), j.status(), time.Time{}) >= min(2, len(j.chosen))
}

// drop removes the copy. If the recording is gone, it also removes what this relay may have put into the bucket.
func (j *job) drop(ctx context.Context, gone bool) {
	held := j.held.Load()
	if held == nil {
		return
	}
	if j.chores.busy {
		j.chores.cancel()
		return
	}
	j.held.Store(nil)
	j.dropped, j.droppedAt, j.droppingAt, j.changedAt = held.Meta(), time.Now(), time.Time{}, time.Now()
	j.chores = chores{busy: true}
	j.running.Go(func() {
		if err := held.Remove(); err != nil {
			j.Log.Error("a recording cannot be removed from the disk, which is tried again at the next start", "recording", j.info.ID, "error", err)
		}
		j.mu.Lock()
		j.chores.busy = false
		j.mu.Unlock()
		if gone && j.Bucket != nil {
			_ = j.Bucket.Delete(ctx, j.info) // or the next sweep does
		}
	})
}

// tidy checks the copies that the relay has started with, one at a time. It then sweeps the bucket of what has gone.
func (s *Service) tidy(replicas []*replica.Replica) {
	for _, held := range slices.Backward(replicas) {
		if s.stopping.Err() == nil {
			_, _ = held.Changes(replica.Cursor{}) // its job sees what is missing
		}
		if held.Meta().State == recording.Ready {
			held.Unload()
		}
	}
	for wait := time.Minute; s.Bucket != nil && sleep(s.stopping, wait); wait = time.Hour {
		s.look()
		if reach := s.reach.Load(); reach.relays[0].ID == s.Self {
			s.sweep(s.stopping, reach)
		}
	}
}

func (s *Service) sweep(ctx context.Context, reach *reach) {
	folders, err := s.Bucket.Folders(ctx, "")
	for _, info := range folders {
		if err == nil && s.Moderation.Await(ctx, info.Meeting) == nil && s.gone(reach, info) {
			err = s.Bucket.Delete(ctx, info)
		}
	}
	if err != nil && ctx.Err() == nil {
		s.Log.Warn("the bucket was not cleared of old recordings", "error", err)
	}
}

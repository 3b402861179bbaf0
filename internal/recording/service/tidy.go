package service

import (
	"context"
	"errors"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
)

// A relay reads its copies through at scrubRate bytes a second, and then rests.
const (
	scrubRate = 2 << 20
	scrubRest = time.Minute
)

// scrub finds the pieces that have rotted while another copy still has them. Its first pass reads only their heads.
func (s *Service) scrub() {
	for through := false; s.stopping.Err() == nil; through = mono.Sleep(s.stopping, scrubRest) {
		for _, j := range s.allJobs() {
			if held := j.held.Load(); held != nil && s.stopping.Err() == nil {
				j.check(held, through)
			}
		}
	}
}

func (j *job) check(held *replica.Replica, through bool) {
	own, _ := held.Changes(replica.Cursor{}) // the copy notes what it has lost
	wake(j.woken)
	for _, piece := range own.Pieces {
		if !through || j.held.Load() != held || !mono.Sleep(j.stopping, time.Duration(piece.Bytes)*time.Second/scrubRate) {
			break
		}
		if _, err := held.Piece(piece.Window); err != nil {
			wake(j.woken)
		}
	}
	if held.Meta().State.Over() {
		held.Unload()
	}
}

// Purge removes a deleted recording from the bucket. Its holders see to their disks.
func (s *Service) Purge(ctx context.Context, meeting, id string) error {
	if s.Bucket == nil {
		return nil
	}
	info := recording.Info{Meeting: meeting, ID: id}
	if !s.Moderation.Noted(meeting, id) {
		if _, err := s.record(ctx, info); errors.Is(err, errForeign) {
			return nil
		} else if errors.Is(err, recording.ErrNotFound) || errors.Is(err, bucket.ErrDamaged) { // it may be another cluster's, so it gets no tombstone
			return s.Bucket.Delete(ctx, info)
		} else if err != nil {
			return err
		}
	}
	err := s.bury(ctx, info)
	if err != nil && s.Moderation.Deleted(meeting, id) { // the sweep finds only one that has a folder
		s.mirrorLater(info)
	}
	return err
}

// purgeUploads is for a holder, whose last puts the store may carry out after they were given up.
func (s *Service) purgeUploads(info recording.Info) {
	for wait := time.Duration(0); wait < 2*shift && mono.Sleep(s.stopping, wait); wait = 4*wait + steadily {
		_ = s.Purge(s.stopping, info.Meeting, info.ID) // or the next sweep does, and warns
	}
}

// sweep has one relay clear the bucket of what has gone, every hour.
func (s *Service) sweep() {
	for wait := time.Minute; s.Bucket != nil && mono.Sleep(s.stopping, wait); wait = time.Hour {
		s.look()
		reach := s.reach.Load()
		if !reach.leads(s.Self, 1) {
			continue
		}
		folders, err := s.Bucket.AllFolders(s.stopping)
		unnoted, meetings := false, map[string]bool{}
		for _, info := range folders {
			if s.Moderation.Await(s.stopping, info.Meeting) == nil && s.gone(reach, info) {
				err = errors.Join(err, s.expire(s.stopping, info))
			} else if !meetings[info.Meeting] {
				meetings[info.Meeting], err = true, errors.Join(err, s.review(s.stopping, info.Meeting))
			}
			unnoted = unnoted || !s.Moderation.Noted(info.Meeting, info.ID)
		}
		if unnoted {
			err = errors.Join(err, s.Bucket.SetTenant(s.stopping, s.marks()[0], s.tenant()))
		}
		if err != nil && s.stopping.Err() == nil {
			s.Log.Warn("the bucket was not cleared of old recordings", "error", err)
		}
	}
}

package service

import (
	"context"
	"errors"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The bucket outlasts the ledger, so it has a copy of each recording's cuts and hiding. Relays go by the ledger alone.
// Before they read a recording from the bucket, or one that a restore may have brought back (restores.go), they decide anew what the ledger has lost.

// mirrorTries allows for other writers, since each relay that lists the recording may be one.
const mirrorTries = 3

// Recall is recall for a recording that may be another cluster's.
func (s *Service) Recall(ctx context.Context, meeting, id string) error {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	info := recording.Info{Meeting: meeting, ID: id}
	if !s.recalled(info) {
		return s.recallOnce(ctx, info)
	}
	if own, err := s.owns(ctx, info); !own {
		return err
	}
	return s.recall(ctx, info)
}

func (s *Service) inLedger(info recording.Info) bool {
	return s.Moderation.Noted(info.Meeting, info.ID) || s.isLive(info)
}

// owns reports whether a recording is this cluster's, and may have edits in the bucket.
func (s *Service) owns(ctx context.Context, info recording.Info) (bool, error) {
	if s.Bucket == nil {
		return false, nil
	} else if s.inLedger(info) {
		return true, nil
	}
	_, err := s.record(ctx, info)
	if errors.Is(err, recording.ErrNotFound) || errors.Is(err, errUnclaimed) {
		return false, nil
	}
	return err == nil, err
}

// recall gives nil once the ledger lacks nothing that the bucket has. The bucket catches up in the background.
func (s *Service) recall(ctx context.Context, info recording.Info) error {
	stored, _, err := s.adoptEdits(ctx, info)
	if err == nil {
		err = s.finishRecall(ctx, info)
	}
	if err == nil && !stored.Equal(s.Moderation.Edits(info.Meeting, info.ID)) {
		s.mirrorLater(info)
	}
	return err
}

// adoptEdits gives the bucket's. A damaged file counts as none if the ledger has its own.
func (s *Service) adoptEdits(ctx context.Context, info recording.Info) (stored recording.Edits, tag string, err error) {
	stored, tag, err = s.Bucket.Edits(ctx, info)
	if errors.Is(err, bucket.ErrBadEdits) && !s.Moderation.Edits(info.Meeting, info.ID).Equal(stored) {
		return stored, tag, nil
	} else if err != nil {
		return stored, tag, err
	}
	return stored, tag, s.adoptBoth(ctx, info, stored)
}

func (s *Service) adoptBoth(ctx context.Context, info recording.Info, stored recording.Edits) error {
	if err := s.adopt(ctx, info, moderation.HideRecording, stored); err != nil {
		return withheld(err)
	}
	return withheld(s.adopt(ctx, info, moderation.CutRecording, stored))
}

// adopt makes one ruling, unless the ledger has it or a later one. This relay may only be behind, and others may be at it too.
func (s *Service) adopt(ctx context.Context, info recording.Info, kind protocol.Type, stored recording.Edits) error {
	lacks := func() bool {
		cuts, hiding := s.Moderation.Edits(info.Meeting, info.ID).Lacks(stored)
		return cuts && kind == moderation.CutRecording || hiding && kind == moderation.HideRecording ||
			kind == moderation.DeleteRecording && !s.Moderation.Deleted(info.Meeting, info.ID)
	}
	for lacks() {
		if err := s.Moderation.Sync(ctx, info.Meeting); err != nil {
			return err
		}
		request := moderation.Request{Meeting: info.Meeting, Message: &protocol.Message{Type: kind, Participant: info.ID}, Cuts: stored.Cuts, IfSeen: true, Arrived: mono.Now()}
		reading, err := s.Moderation.Read(info.Meeting, request.Message)
		request.Seen = reading.Version
		if err != nil || !lacks() {
			return err
		}
		if err := s.Moderation.Do(request).Err; !errors.Is(err, moderation.ErrChanged) {
			s.Log.Warn("the ledger has lost a ruling, which is taken from the bucket", "to", kind, "meeting", info.Meeting, "recording", info.ID, "error", err)
			return err
		}
	}
	return nil
}

// Mirror follows a ruling on a recording's cuts or audience. It names the bucket if that has yet to take it.
func (s *Service) Mirror(ctx context.Context, meeting, id string) (unreached []string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	info := recording.Info{Meeting: meeting, ID: id}
	for range mirrorTries {
		if s.mirror(ctx, info) == nil {
			return nil
		}
	}
	s.mirrorLater(info)
	return []string{recording.TheBucket}
}

func (s *Service) mirrorLater(info recording.Info) {
	s.tend("edits", info, func(ctx context.Context) (err error) {
		for began := time.Now(); ; {
			err = s.mirror(ctx, info)
			if err == nil || time.Since(began) > time.Hour || !mono.Sleep(ctx, min(rarely, steadily+time.Since(began))) {
				return err // the sweep goes on
			}
		}
	})
}

// mirror reads the ledger after the bucket, and writes only over what it has read. So it undoes no later write.
func (s *Service) mirror(ctx context.Context, info recording.Info) error {
	if s.Moderation.Deleted(info.Meeting, info.ID) {
		return s.Purge(ctx, info.Meeting, info.ID)
	} else if own, err := s.owns(ctx, info); !own {
		return err
	}
	stored, tag, err := s.adoptEdits(ctx, info)
	if err != nil {
		return err
	}
	edits := s.Moderation.Edits(info.Meeting, info.ID)
	if edits.CutAt < stored.CutAt || edits.HiddenAt < stored.HiddenAt { // the ledger was lost, or this relay is behind
		if err := s.Moderation.Sync(ctx, info.Meeting); err != nil {
			return err
		}
		edits = s.Moderation.Edits(info.Meeting, info.ID)
	}
	if edits.Equal(stored) {
		return nil
	}
	err = s.Bucket.SetEdits(ctx, info, edits, tag)
	if s.Moderation.Deleted(info.Meeting, info.ID) {
		return s.Purge(ctx, info.Meeting, info.ID)
	}
	return err
}

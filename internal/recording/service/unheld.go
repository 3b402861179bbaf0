package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
)

// A recording of which no relay has a copy has no job. Whichever relay finds something left to do for it does that.
// An orphan has lost every copy before its upload was finished. A copy that turns up later is merged in, as any is.

// orphanError says that the bucket has only the start of a recording.
type orphanError struct{ start bucket.Record }

func (orphanError) Error() string { return "the bucket has no list of this recording's pieces yet" }

// tend does some work in the background, unless some is under way under that key.
func (s *Service) tend(key string, info recording.Info, work func(context.Context) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tended[key+info.ID] || s.stopping.Err() != nil {
		return
	}
	s.tended[key+info.ID] = true
	s.running.Go(func() {
		if err := work(s.stopping); err != nil && s.stopping.Err() == nil {
			s.Log.Warn("a recording was not brought up to date with the bucket", "meeting", info.Meeting, "recording", info.ID, "error", err)
			mono.Sleep(s.stopping, lingerFor)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.tended, key+info.ID)
	})
}

// orphan describes a recording of which no copy was found, and the bucket has the start. It is finished with the pieces that were sent ahead.
func (s *Service) orphan(start bucket.Record, unheard []string) recording.Info {
	info := s.withNoCopy(start.Info, unheard)
	if info.State != recording.Incomplete || s.gone(s.reach.Load(), info) {
		return info
	}
	s.tend("finish", info, func(ctx context.Context) error {
		s.Moderation.NoteLoss(info, false)
		record, err := s.upload(start.Info, nil).Finish(ctx, nil, start)
		if err == nil {
			s.announceLoss(record.Info)
		}
		return err
	})
	told := info // the task reads the other
	told.State, told.Missing = recording.Finishing, nil
	return told
}

// announceLoss tells the webhook of a recording that has no holder to do that, until it has heard.
func (s *Service) announceLoss(info recording.Info) {
	if _, told := s.Moderation.Loss(info); told || s.Announce == nil {
		return
	}
	s.tend("announce", info, func(ctx context.Context) error {
		s.Log.Error("a recording has lost every copy", "meeting", info.Meeting, "recording", info.ID, "missing", info.Missing.Gaps())
		for !s.Announce(ctx, info) {
			if _, told := s.Moderation.Loss(info); told || !mono.Sleep(ctx, steadily) {
				return nil
			}
		}
		s.Moderation.NoteLoss(info, true)
		return nil
	})
}

// followUp takes a finished recording of which no copy was found.
func (s *Service) followUp(record bucket.Record) {
	if lost, _ := s.Moderation.Loss(record.Info); lost {
		s.announceLoss(record.Info)
	}
	reach := s.reach.Load()
	doubted := slices.DeleteFunc(slices.Clone(reach.relays), func(relay cluster.Relay) bool { return !s.doubts(record.Account.Away, relay, record.Info) })
	if len(doubted) == 0 {
		return
	}
	s.tend("hear", record.Info, func(ctx context.Context) error {
		copies, unheard := s.survey(ctx, reach, doubted, record.Info)
		return s.upload(record.Info, nil).Amend(ctx, func(account *recording.Account) {
			for _, relay := range doubted {
				if !slices.Contains(unheard, relay.Name) && !includes(copies[record.ID], relay.ID) {
					account.Hear(relay.Name, s.onDiskOf(relay.ID, record.Info))
				}
			}
		})
	})
}

// Review sees to a meeting's recordings, after a stop or the deletion of a caption. It does not block.
func (s *Service) Review(meeting string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reviews[meeting] || s.stopping.Err() != nil {
		return
	}
	s.reviews[meeting] = true
	s.running.Go(func() {
		for _, wait := range []time.Duration{lingerFor, absence} { // an upload may be under way
			if !mono.Sleep(s.stopping, wait) {
				return
			}
			s.mu.Lock()
			delete(s.reviews, meeting)
			s.mu.Unlock()
			_ = s.review(s.stopping, meeting) // or the next sweep does, and warns
		}
	})
}

// review lists them, which finds those that are lost, and erases from the bucket what no holder is left to.
func (s *Service) review(ctx context.Context, meeting string) error {
	if len(s.Moderation.NotedRecordings(meeting)) == 0 && s.Bucket == nil {
		return nil
	}
	all, err := s.List(ctx, meeting)
	for _, info := range all.Recordings {
		edition := [2]int64{info.Bytes, int64(len(s.Moderation.RetractedCaptions(meeting)))}
		if last, _ := s.erased.Load(info.ID); !info.InBucket || !info.State.Over() || last == edition || !s.Moderation.Noted(meeting, info.ID) {
			continue
		}
		done, failure := s.eraseUnheld(ctx, info)
		if done {
			s.erased.Store(info.ID, edition)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// eraseUnheld begins anew if another writer has come between.
func (s *Service) eraseUnheld(ctx context.Context, info recording.Info) (done bool, err error) {
	const mostTries = 3
	upload := s.upload(info, nil)
	for try := 1; ; try++ {
		_, unread := upload.Done(ctx, nil, recording.Account{})
		err = cmp.Or(unread, s.eraseFromBucket(ctx, upload, replica.Meta{Info: info}))
		if err == nil || try == mostTries || !mono.Sleep(ctx, steadily) {
			return err == nil && !upload.Unedited(), err
		}
	}
}

package service

import (
	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
)

// An orphan has lost every copy before its upload was finished. Whichever relay is asked for it finishes that, with the pieces
// that were sent ahead. A copy that turns up later is merged in, as any is.

// orphanError says that the bucket has only the start of a recording.
type orphanError struct{ start bucket.Record }

func (orphanError) Error() string { return "the bucket has no list of this recording's pieces yet" }

// orphan describes a recording of which no copy was found, and the bucket has the start.
func (s *Service) orphan(start bucket.Record, unheard []string) recording.Info {
	info := s.withNoCopy(start.Info, unheard)
	if info.State != recording.Incomplete || s.gone(s.reach.Load(), info) {
		return info
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.orphans[info.ID] && s.stopping.Err() == nil {
		s.orphans[info.ID] = true
		s.running.Go(func() { s.finishOrphan(start) })
	}
	info.State, info.Missing = recording.Finishing, nil
	return info
}

func (s *Service) finishOrphan(start bucket.Record) {
	if _, err := s.Bucket.Upload(start.Info, nil).Finish(s.stopping, nil, start); err != nil && s.stopping.Err() == nil {
		s.Log.Warn("a recording that only the bucket has was not finished", "meeting", start.Meeting, "recording", start.ID, "error", err)
		sleep(s.stopping, lingerFor)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.orphans, start.ID)
}

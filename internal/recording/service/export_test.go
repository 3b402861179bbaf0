package service

import "trunkline/internal/recording"

// Record starts a recorder, as a turn of its job does.
func (s *Service) Record(info recording.Info) {
	j := s.jobFor(info, nil)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.beginCopy()
	j.startRecorder(s.stopping, j.held.Load())
}

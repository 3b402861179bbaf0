package service

import "trunkline/internal/recording"

// Record starts a recorder, as a turn of its job does.
func (s *Service) Record(info recording.Info) {
	j := s.jobFor(info, nil)
	held := j.copyToFill()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.startRecorder(s.stopping, held)
}

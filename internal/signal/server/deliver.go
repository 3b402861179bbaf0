package server

import "trunkline/internal/sys/mono"

// Deliver is activity.Config's. It does not block, and the task waits for the loop's next tick.
func (s *Server) Deliver(task func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.posted = append(s.posted, func(mono.Time) { task() })
		s.first.loop.Nudge()
	}
}

package session

import (
	"time"

	"trunkline/internal/sys/mono"
)

// postponed are writes that will join the queue together, when the timer fires or any other call comes.
type postponed struct {
	writes []func(mono.Time)
	timer  *time.Timer
}

// doLater is do, for a write that may wait as long as Config.Postpone says.
func (s *Store) doLater(write func(mono.Time)) {
	var delay time.Duration
	if s.postpone != nil {
		delay = s.postpone()
	}
	if delay <= 0 {
		s.do(write)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.later.writes = append(s.later.writes, write); s.later.timer == nil {
		s.later.timer = time.AfterFunc(delay, func() { s.do(func(mono.Time) {}) })
	}
}

// queuePostponed ends the wait of all writes.
func (s *Store) queuePostponed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.later.timer != nil {
		s.later.timer.Stop()
		s.queue, s.later = append(s.queue, s.later.writes...), postponed{}
	}
}

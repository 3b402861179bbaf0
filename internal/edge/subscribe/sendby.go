package subscribe

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// SendBy is the latest time for a Poll that keeps each limited last mile at its rate, or mono.Never.
// A driver may put Poll's deadline off until then.
func (s *Scheduler) SendBy() mono.Time {
	by := s.linesSendBy()
	for place, own := range s.sendBy {
		by = min(by, max(own, s.wakes[place]))
	}
	return by
}

// noteBacklog follows a flush.
func (s *Scheduler) noteBacklog(place int32) {
	if missing := len(s.subscribers) - len(s.sendBy); missing > 0 {
		s.sendBy = append(s.sendBy, slices.Repeat([]mono.Time{mono.Never}, missing)...)
	}
	s.sendBy[place] = s.subscribers[place].mile.pacer.SendBy()
}

package moderation

import "time"

// EarlierDate is the cluster's Date or, where opinion is split, the earlier one.
func (s *Store) EarlierDate() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	date, _ := s.ledger.Medians(s.driver.Now())
	return time.UnixMilli(int64(date))
}

// SteadyDate is the one to delete by, since it does not follow a leap of the clocks. It can be late for long, so it dates nothing.
func (s *Store) SteadyDate() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.UnixMilli(int64(s.ledger.SteadyDate(s.driver.Now())))
}

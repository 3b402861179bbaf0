package quorum

import "trunkline/internal/sys/mono"

// ticketSource numbers this process's requests.
type ticketSource struct{ zero, last ticket }

func (s *ticketSource) at(t mono.Time) ticket { return s.zero + ticket(max(t, 0)) }

func (s *ticketSource) timeOf(t ticket) mono.Time { return mono.Time(t - s.zero) }

func (s *ticketSource) next(now mono.Time) ticket {
	s.last = max(s.last+1, s.at(now))
	return s.last
}

// issued reports whether t is one of this process's tickets, and not before since.
func (s *ticketSource) issued(t, since ticket) bool {
	return t >= max(since, s.zero) && t <= s.last
}

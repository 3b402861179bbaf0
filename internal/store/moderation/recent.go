package moderation

import (
	"slices"
	"time"

	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// newsSpan is the most that RuledWithin looks back.
const newsSpan = 2 * time.Second

// news is a ruling that this relay has just learnt.
type news struct {
	ledger.Question
	at mono.Time
}

// noteNews takes each ruling that has changed. The caller holds the lock.
func (s *Store) noteNews(question ledger.Question) {
	now := mono.Now()
	s.news = append(s.news, news{question, now})
	s.news = s.news[slices.IndexFunc(s.news, func(n news) bool { return now.Sub(n.at) <= newsSpan }):]
}

// RuledWithin reports whether this relay has lately learnt of a ruling on a participant, or with none on the whole meeting.
func (s *Store) RuledWithin(span time.Duration, meeting, participant string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	return slices.ContainsFunc(s.news, func(n news) bool {
		return now.Sub(n.at) < span && n.Meeting == meeting && n.Participant == participant
	})
}

package moderation

import (
	"maps"
	"time"

	"trunkline/internal/signal/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// Clocks differ, so a token that was issued before an ending can be dated after it. A relay that was shown
// such a token before it heard of the ending knows better, and tells all in a ruling on ledger.Voided.

// shownSpan is how late a relay may hear of an ending, and still do that.
const shownSpan = time.Hour

// shownTokens has the newest token that each meeting has lately shown here.
type shownTokens struct {
	newest   map[string]shownToken
	prunedAt time.Time
}

type shownToken struct {
	issued, at time.Time
	ending     ledger.Date // the last one that was known then
}

func (t *shownTokens) note(now time.Time, claims token.Claims, ending ledger.Date) {
	if now.Sub(t.prunedAt) > shownSpan {
		t.prunedAt = now
		maps.DeleteFunc(t.newest, func(_ string, shown shownToken) bool { return now.Sub(shown.at) > shownSpan })
	}
	if claims.Issued.After(t.newest[claims.Meeting].issued) {
		t.newest[claims.Meeting] = shownToken{claims.Issued, now, ending}
	}
}

// missedBy returns the date of a token that came before an ending and is dated after it, or zero.
func (t *shownTokens) missedBy(now time.Time, ending ledger.Ruling) ledger.Date {
	shown := t.newest[ending.Meeting]
	// A relay that hears of it late may have been shown tokens of the next meeting by then.
	cameBefore := min(ledger.DateOf(shown.at), ledger.DateOf(now.Add(-token.ClockSkew))) <= ending.At
	if issued := ledger.DateOf(shown.issued); cameBefore && shown.ending < ending.At && issued > ending.At {
		return issued
	}
	return 0
}

// completeEnding takes an ending that is news. The caller holds the lock.
func (s *Store) completeEnding(ending ledger.Ruling) {
	upTo := s.shown.missedBy(time.Now(), ending)
	if upTo == 0 {
		return
	}
	voided := ledger.Ruling{Question: ledger.Question{Meeting: ending.Meeting, Topic: ledger.Voided}, Yes: true, At: upTo}
	s.calls = append(s.calls, func() {
		s.do(func(now mono.Time) { s.ledger.Issue(now, voided, func([]string, error) {}) })
	})
}

package moderation

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// Clocks differ, so a token that was issued before an ending can be dated after it. An ending is therefore dated ahead,
// and the API acknowledges it only once that date has come. A relay that was shown a still later token before it heard of the
// ending tells all, in a ruling on ledger.Voided.

// hostsLead is how long a host's ending waits for its date. It is less than token.ClockSkew, since a client must have its reply within 3 s.
const hostsLead = 2 * time.Second

// leadAfter is what is left of that once the request has waited for its challenge and for the leader. The request and its reply travel for as long again.
// Dates count whole milliseconds, so less than one takes nothing off.
func leadAfter(waited time.Duration) time.Duration {
	return max(0, hostsLead-(2*waited).Truncate(time.Millisecond))
}

// VoidsFor is how long after its request an ending of that version still voids new tokens, whose dates count whole seconds.
func VoidsFor(version uint64) time.Duration {
	return token.ClockSkew + time.Second - time.Duration(version%1000)*time.Millisecond
}

// endingDue is when to answer, after an ending's push. A relay that is unreached must have had time to
// find that it is out of touch.
func endingDue(d *deciding, o Outcome, issuedAt mono.Time) mono.Time {
	due := o.Began.Add(VoidsFor(o.Version))
	if d.replyBy != 0 {
		due = o.Began.Add(leadAfter(o.Began.Sub(d.Arrived)))
	}
	if len(o.Unreached) == 0 {
		return due
	}
	return max(due, issuedAt.Add(cluster.NoticeWithin))
}

// Date is the cluster's. Where opinion is split, and no ending is acknowledged, it is the later one.
func (s *Store) Date() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, date := s.ledger.Medians(s.driver.Now())
	return time.UnixMilli(int64(date))
}

// shownSpan is how late a relay may hear of an ending, and still do that.
const shownSpan = time.Hour

// shownTokens has each token that was lately the newest that its meeting had shown here, oldest first.
type shownTokens struct {
	newest   map[string][]shownToken
	prunedAt time.Time
}

type shownToken struct {
	issued, at time.Time
	ending     ledger.Date // the last one that was known then
}

func (t *shownTokens) note(now time.Time, claims token.Claims, ending ledger.Date) {
	if now.Sub(t.prunedAt) > shownSpan {
		t.prunedAt = now
		for meeting, all := range t.newest {
			t.newest[meeting] = slices.DeleteFunc(all, func(shown shownToken) bool { return now.Sub(shown.at) > shownSpan })
		}
		maps.DeleteFunc(t.newest, func(_ string, all []shownToken) bool { return len(all) == 0 })
	}
	if all := t.newest[claims.Meeting]; len(all) == 0 || claims.Issued.After(all[len(all)-1].issued) {
		t.newest[claims.Meeting] = append(all, shownToken{claims.Issued, now, ending})
	}
}

// missedBy returns the date of a token that came before an ending and is dated after it, or zero.
func (t *shownTokens) missedBy(ending ledger.Ruling) ledger.Date {
	for _, shown := range slices.Backward(t.newest[ending.Meeting]) {
		// A relay that hears of it late may have been shown tokens of the next meeting by then.
		cameBefore := ledger.DateOf(shown.at) <= ending.At
		if issued := ledger.DateOf(shown.issued); cameBefore && shown.ending < ending.At && issued > ending.At {
			return issued
		}
	}
	return 0
}

// completeEnding takes an ending that is news. The caller holds the lock.
func (s *Store) completeEnding(ending ledger.Ruling) {
	upTo := s.shown.missedBy(ending)
	if upTo == 0 {
		return
	}
	voided := ledger.Ruling{Question: ledger.Question{Meeting: ending.Meeting, Topic: ledger.Voided}, Yes: true, At: upTo}
	s.calls = append(s.calls, func() {
		s.do(func(now mono.Time) { s.ledger.Issue(now, voided, func([]string, error) {}) })
	})
}

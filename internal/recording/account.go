package recording

import (
	"cmp"
	"time"
)

// End is where a recording stops, as far as is known.
type End struct {
	// At is when a recorder heard of a host's stop, on the recording's clock. Until one has, it is Forever.
	At time.Duration `json:"at_ns"`
	// Of is the version of the last start that it had heard of.
	Of uint64 `json:"of"`
	// Idle is when a recorder gave up an empty meeting. Others may have seen people, so nothing is cut off there.
	Idle time.Duration `json:"idle_ns,omitempty"`
	// Earliest, unless zero, is the least At that any recorder can have, by the stop's date.
	Earliest time.Duration `json:"earliest_ns,omitempty"`
	// Missed, unless zero, is the version of a stop of which a recorder heard late, after a partition.
	Missed uint64 `json:"missed,omitempty"`
	// Bounded says that At has been brought back to when that came into force.
	Bounded bool `json:"bounded,omitempty"`
}

// StopSpread is how long a stop that is in force takes to reach a recorder, with no fault.
const StopSpread = time.Second

// InForceBy takes a date by which the stop was, in Unix milliseconds. None counts as earlier than its version.
func (e End) InForceBy(date uint64) End {
	if e.Missed != 0 {
		late := time.Duration(max(date, e.Missed)-e.Missed) * time.Millisecond
		e.At, e.Bounded = min(e.At, e.Earliest+late+StopSpread), true
	}
	return e
}

// Or is the one that counts: the earliest after the latest start.
func (e End) Or(other End) End {
	switch {
	case other.Of > e.Of || e == End{}:
		return other
	case other.Of < e.Of || other == End{}:
		return e
	}
	return End{min(e.At, other.At), e.Of, max(e.Idle, other.Idle), leastSet(e.Earliest, other.Earliest), leastSet(e.Missed, other.Missed), e.Bounded || other.Bounded}
}

// leastSet is zero only if both are.
func leastSet[T cmp.Ordered](a, b T) T { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// Time is At, or Forever for the zero End.
func (e End) Time() time.Duration { return cmp.Or(e.At, Forever) }

// Account tells a copy's missing pieces from the meeting's silences.
type Account struct {
	End End `json:"end,omitzero"`
	// Covers has the windows that some recorder attended, and of which the copy has all that this one took down, if anything.
	Covers Windows `json:"covers,omitempty"`
	// Lost has the other windows that are known to have had a piece.
	Lost Windows `json:"lost,omitempty"`
	// Unattended has those of Covers that are there only because no recorder ran to their end.
	Unattended Windows `json:"unattended,omitempty"`
	// Ran is in milliseconds. It has the times at which recorders ran in windows that they did not run through.
	Ran Windows `json:"ran_ms,omitempty"`
	// Away has the windows of which relays may have had more, and Heard those of which that has been disproved (unheard.go).
	Away  ByRelay `json:"away,omitempty"`
	Heard ByRelay `json:"heard,omitempty"`
	// These are in milliseconds. Broken has the times at which a recorder lost a voice of a relay's, and Followed those at which one had them all.
	Broken   ByRelay `json:"broken_ms,omitempty"`
	Followed ByRelay `json:"followed_ms,omitempty"`
}

// Cover notes that nothing is missing from some windows.
func (a *Account) Cover(windows Windows) {
	a.Covers, a.Lost, a.Unattended = a.Covers.With(windows), a.Lost.Without(windows), a.Unattended.Without(windows)
}

// Close notes that no relay can have more of some windows.
func (a *Account) Close(windows Windows) {
	gaps := windows.Without(a.Covers)
	a.Cover(gaps)
	a.Unattended = a.Unattended.With(gaps)
}

// Lose notes that the pieces of some windows are gone.
func (a *Account) Lose(windows Windows) {
	a.Covers, a.Lost, a.Unattended = a.Covers.Without(windows), a.Lost.With(windows), a.Unattended.Without(windows)
}

// Trim takes back what it says of the windows beyond some.
func (a *Account) Trim(kept Windows) {
	a.Covers, a.Unattended = a.Covers.Within(kept), a.Unattended.Within(kept)
}

// Merge makes it the account of both copies together.
func (a *Account) Merge(other Account) {
	a.End, a.Lost = a.End.Or(other.End), a.Lost.With(other.Lost.Without(a.Covers))
	a.Ran, a.Heard = a.Ran.With(other.Ran), a.Heard.With(other.Heard)
	a.Away = a.Away.With(other.Away).Without(a.Heard)
	a.Broken, a.Followed = a.Broken.With(other.Broken), a.Followed.With(other.Followed)
	a.Cover(other.Attended())
	a.Close(other.Covers)
}

// Extent has the windows that a stopped recording consists of. If no recorder heard of the stop, it has no end.
func (a *Account) Extent() Windows {
	end := a.End.Time()
	if end == Forever && a.End.Idle > 0 {
		end = max(a.End.Idle, a.Covers.End(), a.Lost.End())
	}
	return Before(end)
}

// Lacking has what the copy of a stopped recording lacks.
func (a *Account) Lacking() Windows { return a.Extent().Without(a.Covers) }

// Run notes that a recorder ran for a part of a window.
func (a *Account) Run(from, to time.Duration) {
	a.Ran = a.Ran.With(Millis(from, to))
}

// Attended has the windows that some recorder ran through, or that several did between them.
func (a *Account) Attended() Windows {
	attended := a.Covers.Without(a.Unattended)
	for _, r := range a.Ran {
		from, to := time.Duration(r[0])*time.Millisecond, time.Duration(r[1])*time.Millisecond
		attended = attended.With(Before(StartOf(WindowOf(to))).Without(Before(from)).Within(a.Covers))
	}
	return attended
}

// Interruptions has the windows of the recording in which its recorders were all down.
func (a *Account) Interruptions() Windows {
	return a.Unattended.Without(a.Attended()).Within(a.Extent())
}

// Verdict is the State of a stopped recording of which no more can be had.
func (a *Account) Verdict() State {
	if a.Lacking() == nil {
		return Ready
	}
	return Incomplete
}

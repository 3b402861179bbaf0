package recording

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A relay that is out of reach may be dead, or may have speakers and record them. The others cannot tell, and a stop must not
// wait for it. So they name that time, until the relay has shown a disk from before it, and its copy has been merged.

// ByRelay has a set for each relay's name. It is never changed.
type ByRelay map[string]Windows

// With is the union.
func (b ByRelay) With(other ByRelay) ByRelay {
	union, shared := b, true
	for relay, windows := range other {
		if windows.Without(b[relay]) == nil {
			continue
		}
		if shared {
			union, shared = ByRelay{}, false
			maps.Copy(union, b)
		}
		union[relay] = b[relay].With(windows)
	}
	return union
}

// Without is the difference.
func (b ByRelay) Without(other ByRelay) (rest ByRelay) {
	for relay, windows := range b {
		if left := windows.Without(other[relay]); left != nil {
			if rest == nil {
				rest = ByRelay{}
			}
			rest[relay] = left
		}
	}
	return rest
}

// Miss notes that a relay may have had more of some windows.
func (a *Account) Miss(missed ByRelay) { a.Away = a.Away.With(missed.Without(a.Heard)) }

// Hear notes that it has had no more of those among them that were in doubt.
func (a *Account) Hear(relay string, windows Windows) {
	a.Heard = a.Heard.With(ByRelay{relay: a.Away[relay].Within(windows)})
	a.Away = a.Away.Without(a.Heard)
}

// LeastBreak is the longest that a voice may lack with no word.
const LeastBreak = 400 * time.Millisecond

// Breaks has the windows in which a recorder lost a voice, and none had it. No disk disproves that: a relay begins to record
// only once it has noticed a partition, and not at all for a short one.
func (a *Account) Breaks() (breaks ByRelay) {
	for relay, spans := range a.Broken.Without(a.Followed) {
		for _, span := range spans.Within(Millis(0, min(a.End.Time(), StartOf(endless)))) {
			if from, to := time.Duration(span[0])*time.Millisecond, time.Duration(span[1])*time.Millisecond; to-from > LeastBreak {
				breaks = breaks.With(ByRelay{relay: Between(from, to)})
			}
		}
	}
	return breaks
}

// SameBreaks reports whether two accounts name the same.
func (a *Account) SameBreaks(other Account) bool {
	return maps.EqualFunc(a.Breaks(), other.Breaks(), slices.Equal)
}

// Doubts has all that is Unheard.
func (a *Account) Doubts() ByRelay { return a.Away.With(a.Breaks()) }

// PlayedUntil is the end, or its Earliest while a relay is away that may have heard of the stop sooner.
// A stop that was missed goes by its version until the end is Bounded. A relay that was back before it came into force then had none.
func (a *Account) PlayedUntil() time.Duration {
	e, pending := a.End, Window(WindowOf(a.End.Earliest))
	if e.Bounded {
		pending = pending.With(Between(e.Earliest, e.At-StopSpread))
	} else {
		e = e.InForceBy(0)
	}
	for _, windows := range a.Away {
		if e.Earliest > 0 && pending.Without(windows) == nil {
			return min(e.Earliest, e.Time())
		}
	}
	return e.Time()
}

// Unheard is a stretch in which some relays may have had speakers that the recording lacks.
type Unheard struct {
	Gap
	Relays []string `json:"relays"`
}

// Within lists the parts that are in some windows, in order of time.
func (b ByRelay) Within(extent Windows) (stretches []Unheard) {
	relays := map[Gap][]string{}
	for _, relay := range slices.Sorted(maps.Keys(b)) {
		for _, gap := range b[relay].Within(extent).Gaps() {
			relays[gap] = append(relays[gap], relay)
		}
	}
	for gap, names := range relays {
		stretches = append(stretches, Unheard{gap, names})
	}
	slices.SortFunc(stretches, func(a, b Unheard) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To)) })
	return stretches
}

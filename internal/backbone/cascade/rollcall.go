package cascade

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// Within a region every report has its roll. Trunks are dearer, so a large region's tally has it only in some rounds.
// A round in which all tallies have theirs is a roll call, and finds the people who are in several regions.

// peoplePerRound keeps a tally's rolls to 200 bytes a second.
const peoplePerRound = 100

// rollCallEvery is a power of two of rounds, so the rounds of the largest region are also those of all others.
func rollCallEvery(people int) time.Duration {
	return countEvery << bits.Len(uint(max(0, people-1)/peoplePerRound))
}

// rollCall has the result of the last one, and gathers the next.
type rollCall struct {
	repeats int // by how many the regions' people add up to more than the meeting's
	expires mono.Time
	answers map[entryKey]calledRoll
}

// calledRoll is a tally with its roll. It is kept for a while, since by other regions' clocks the round may come later.
type calledRoll struct {
	census
	at mono.Time
}

func (r *rollCall) hear(now mono.Time, tallies []*entry) {
	maps.DeleteFunc(r.answers, func(_ entryKey, a calledRoll) bool { return now.Sub(a.at) > movingSpan })
	for _, e := range tallies {
		if e.lacksRoll() {
			continue
		}
		if r.answers == nil {
			r.answers = map[entryKey]calledRoll{}
		}
		r.answers[e.key] = calledRoll{e.census, now}
	}
}

// take does nothing until all the other regions have answered. Those who are moving may be in two, and are no lasting repeats.
func (r *rollCall) take(now mono.Time, region census, tallies []*entry, before int) {
	if region.lacksRoll() || slices.ContainsFunc(tallies, func(e *entry) bool { return r.answers[e.key].at == 0 }) {
		return
	}
	all := region
	for _, e := range tallies {
		all.add(r.answers[e.key].census)
	}
	found := all.clients - all.surplus - all.people()
	r.repeats, r.expires = min(max(before, found-all.unsure), found), now.Add(2*rollCallEvery(all.people())+movingSpan)
	clear(r.answers)
}

func (r *rollCall) result(now mono.Time) (repeats int, fresh bool) {
	if now >= r.expires {
		return 0, false
	}
	return r.repeats, true
}

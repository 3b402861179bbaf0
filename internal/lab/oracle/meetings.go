package oracle

import (
	"slices"
	"time"
)

// claim says that the meeting which ran at some time of a span has a generation.
type claim struct {
	from, to   time.Duration
	generation uint64
	fact       any
}

// meetings is the part of rule 2 that keeps the meetings of one name apart.
// A client belongs to the meeting that ran when its token was issued.
func (j *judge) meetings() {
	claims := j.claims()
	for _, a := range claims {
		for _, b := range claims {
			between := slices.IndexFunc(j.Decisions, func(d Decision) bool { return d.Register == Ending && a.to < d.From && d.doneBefore(b.from) })
			if between >= 0 {
				j.expect(a.generation < b.generation, 2, "an ending does not part two meetings", a.fact, a.generation, j.Decisions[between], b.fact, b.generation)
			} else if a.from <= b.from && !j.mayEndWithin(a.from, max(a.to, b.to)) {
				j.expect(a.generation == b.generation, 2, "one meeting has two generations", a.fact, a.generation, b.fact, b.generation)
			}
		}
	}
}

func (j *judge) mayEndWithin(from, to time.Duration) bool {
	return slices.ContainsFunc(j.Decisions, func(d Decision) bool { return d.Register == Ending && d.mayActWithin(from, to) })
}

func (j *judge) claims() (claims []claim) {
	generations := map[string][]uint64{}
	for _, list := range j.Lists {
		for _, item := range list.Items {
			if !list.Sheet && !slices.Contains(generations[item.Text], item.Generation) {
				generations[item.Text] = append(generations[item.Text], item.Generation)
			}
		}
	}
	for _, p := range j.Posts {
		from, to := j.span(p)
		for _, generation := range generations[p.Text] {
			claims = append(claims, claim{from, to, generation, p})
		}
	}
	for _, s := range j.Sightings {
		// A caption is speech, which anybody on its side of a partition gets from their token's date on.
		anybodys := slices.ContainsFunc(j.Posts, func(p Post) bool {
			return p.Text == s.Text && (p.Repeated && j.mayEndWithin(j.span(p)) || p.Kind == "caption" && p.To >= s.Dated && j.mayMissEnding(s.At, s.At))
		})
		if in := generations[s.Text]; len(in) == 1 && !anybodys {
			claims = append(claims, claim{s.Token, s.Token, in[0], s})
		}
	}
	for _, r := range j.Readings {
		if r.Register == Ending && r.Outcome == Done && !r.Partial {
			claims = append(claims, claim{r.From, r.To, max(1, *r.Version), r})
		}
	}
	return claims
}

// mayMissEnding reports whether a relay can have been unsure which meeting ran, at some time of a span.
func (j *judge) mayMissEnding(from, to time.Duration) bool {
	meets := func(fault Span) bool { return fault.From <= to && from <= fault.To }
	return slices.ContainsFunc(j.Faults, meets) || j.mayEndWithin(from-news, to+news)
}

// span is when the meeting ran to which a post belongs.
func (j *judge) span(p Post) (from, to time.Duration) {
	if p.Token != 0 {
		return p.Token, p.Token
	}
	from, to = p.From, p.To
	if p.Kind == "caption" && j.mayMissEnding(from, to) { // a relay takes those without knowing of an ending
		from = 0
	}
	if p.Outcome == Unknown || p.Repeated {
		to = never
	}
	return from, to
}

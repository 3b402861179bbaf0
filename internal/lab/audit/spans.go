package audit

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// Span is the time from one instant up to another.
type Span struct{ From, To mono.Time }

// Overlap returns how much of the time from one instant to another lies in the span.
func (s Span) Overlap(from, to mono.Time) time.Duration {
	from, to = max(from, s.From), min(to, s.To)
	return max(0, to.Sub(from))
}

// Spans are in order and apart once Union has been taken, which Covers, Touches and Outside need.
type Spans []Span

// Add joins a span to the last one if they overlap, which keeps the list short until its union.
func (s *Spans) Add(span Span) {
	if last := len(*s) - 1; last >= 0 && span.From <= (*s)[last].To && span.To >= (*s)[last].From {
		(*s)[last] = Span{min(span.From, (*s)[last].From), max(span.To, (*s)[last].To)}
		return
	}
	*s = append(*s, span)
}

// Union puts the spans in order and joins those that overlap, in place.
func (s Spans) Union() Spans {
	slices.SortFunc(s, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := s[:0]
	for _, span := range s {
		joined.Add(span)
	}
	return joined
}

// Covers reports whether one of the spans holds all of the time from one instant to another.
func (s Spans) Covers(from, to mono.Time) bool {
	i := s.firstEndingFrom(to)
	return i < len(s) && s[i].From <= from
}

// Touches reports whether one of the spans holds any of that time.
func (s Spans) Touches(from, to mono.Time) bool {
	i := s.firstEndingFrom(from)
	return i < len(s) && s[i].From <= to
}

func (s Spans) firstEndingFrom(at mono.Time) int {
	i, _ := slices.BinarySearchFunc(s, at, func(span Span, t mono.Time) int { return cmp.Compare(span.To, t) })
	return i
}

// Outside returns how much of the time from one instant to another lies in none of the spans.
func (s Spans) Outside(from, to mono.Time) time.Duration {
	rest := max(0, to.Sub(from))
	for _, span := range s {
		rest -= span.Overlap(from, to)
	}
	return rest
}

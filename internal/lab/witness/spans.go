package witness

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// Span is the time from one instant up to another.
type Span struct{ From, To mono.Time }

// Spans are in order and apart, once they are in Records.
type Spans []Span

// Covers reports whether one of the spans holds all of the time from one instant to another.
func (s Spans) Covers(from, to mono.Time) bool {
	i, _ := slices.BinarySearchFunc(s, to, func(span Span, t mono.Time) int { return cmp.Compare(span.To, t) })
	return i < len(s) && s[i].From <= from
}

// add joins a span to the last one if they overlap, which keeps the list short until its union.
func (s *Spans) add(span Span) {
	if last := len(*s) - 1; last >= 0 && span.From <= (*s)[last].To && span.To >= (*s)[last].From {
		(*s)[last] = Span{min(span.From, (*s)[last].From), max(span.To, (*s)[last].To)}
		return
	}
	*s = append(*s, span)
}

// outside returns how much of the time from one instant to another lies in none of the spans.
func (s Spans) outside(from, to mono.Time) time.Duration {
	rest := max(0, to.Sub(from))
	for _, span := range s {
		rest -= max(0, min(to, span.To).Sub(max(from, span.From)))
	}
	return rest
}

// union puts spans in order and joins those that overlap.
func union(spans Spans) Spans {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.From <= joined[last].To {
			joined[last].To = max(joined[last].To, span.To)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

func compareTracks(a, b Track) int {
	return cmp.Or(cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Sender, b.Sender))
}

// mergeTracks leaves one track for each relay and sender, in that order.
func mergeTracks(tracks []Track) []Track {
	slices.SortFunc(tracks, compareTracks)
	var merged []Track
	for _, track := range tracks {
		if len(merged) == 0 || compareTracks(merged[len(merged)-1], track) != 0 {
			merged = append(merged, Track{Relay: track.Relay, Sender: track.Sender})
		}
		into := &merged[len(merged)-1]
		for layer, played := range track.Played {
			into.Played[layer] = union(append(into.Played[layer], played...))
		}
	}
	return merged
}

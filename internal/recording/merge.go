package recording

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

const (
	// mergeReach is how many windows apart two copies may have put one sample. Only recorders that have never reached each
	// other differ by more than a window, and relays' dates agree to a minute.
	mergeReach = int(2 * time.Minute / PieceSpan)
	// Packets of sound that fill a hole of up to shortHole are spaced evenly in it.
	shortHole = 400 * time.Millisecond
)

// Near has the windows in which another copy may have put the samples of one.
func Near(window int) Windows { return Windows{{window - mergeReach, window + mergeReach + 1}} }

// is reports whether two streams are one. A caption's text may have been erased from either.
func (s Stream) is(other Stream) bool {
	if s.Track == Caption {
		s.Text = other.Text
	}
	return s == other
}

// runsNear lists a stream's runs around a window in order, with times on the recording's clock. A voice's has its other incarnations too.
func (m Manifest) runsNear(window int, stream Stream) (runs []Run) {
	i, _ := m.search(window - mergeReach)
	for ; i < len(m) && m[i].Window <= window+mergeReach; i++ {
		for _, r := range m[i].Runs {
			if r.Source == stream.Source && (r.is(stream) || r.Track.IsSound() && stream.Track.IsSound()) {
				r.From, r.To = r.From+StartOf(m[i].Window), r.To+StartOf(m[i].Window)
				runs = append(runs, r)
			}
		}
	}
	slices.SortFunc(runs, func(a, b Run) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.First, b.First))
	})
	return runs
}

// Span is a source's samples from one Seq to another.
type Span struct {
	Source      protocol.SourceID
	First, Last media.Seq
}

// Excerpt is a piece with only the samples that are in some spans. The piece must be whole.
func Excerpt(piece []byte, spans []Span) []byte {
	samples, _ := Parse(piece)
	return Encode(slices.DeleteFunc(samples, func(s Sample) bool {
		return !slices.ContainsFunc(spans, func(span Span) bool { return span.Source == s.Source && span.First <= s.Seq && s.Seq <= span.Last })
	}))
}

// Lacks reports whether another copy's piece has anything that this copy does not. All of that is in the spans.
func (m Manifest) Lacks(theirs Summary) (spans []Span, lacks bool) {
	for _, wanted := range theirs.Runs {
		runs := slices.DeleteFunc(m.runsNear(theirs.Window, wanted.Stream), func(r Run) bool { return !r.is(wanted.Stream) })
		span := Span{wanted.Source, wanted.First, wanted.Last}
		for i, r := range runs {
			if i > 0 && r.Previous == runs[i-1].Last {
				runs[i].First = runs[i-1].First
			}
			if runs[i].First <= span.First && span.First <= r.Last {
				span.First = r.Last + 1
			} else if runs[i].First <= span.Last && span.Last <= r.Last {
				span.Last = runs[i].First - 1
			}
		}
		if span.First <= span.Last {
			spans = append(spans, span)
		}
	}
	_, found := m.Find(theirs.Window)
	return spans, len(spans) > 0 || !found && len(theirs.Runs) == 0
}

// Merge takes the samples of a window in order, by any recorder's clock, and writes anew each piece that gains by them.
// write may change the manifest.
func (m Manifest) Merge(window int, samples []Sample, read func(Summary) ([]byte, error), write func(Summary, []byte) error) error {
	placed := m.place(window, samples)
	for window, fresh := range placed {
		if old, found := m.Find(window); found {
			piece, unread := read(old)
			had, err := Parse(piece)
			if err := cmp.Or(unread, err); err != nil {
				return err
			}
			placed[window] = append(had, fresh...)
		}
	}
	for _, window := range slices.Sorted(maps.Keys(placed)) {
		piece := Encode(placed[window])
		summary, _ := Summarize(window, piece) // it has just been made
		if err := write(summary, piece); err != nil {
			return err
		}
	}
	return nil
}

// place gives the samples that this copy lacks, by the window that each belongs in here.
// One keeps its time unless that would put it out of its stream's order, or it fills a short hole in a voice.
func (m Manifest) place(window int, samples []Sample) map[int][]Sample {
	placed, near, last := map[int][]Sample{}, map[Stream][]Run{}, map[Stream]media.Seq{}
	if _, found := m.Find(window); !found && len(samples) == 0 {
		placed[window] = nil
	}
	for _, s := range samples {
		runs, known := near[s.Stream]
		if !known {
			runs = m.runsNear(window, s.Stream)
			near[s.Stream] = runs
		}
		next, _ := slices.BinarySearchFunc(runs, s, func(r Run, s Sample) int {
			return cmp.Or(cmp.Compare(r.Incarnation, s.Incarnation), cmp.Compare(r.Last, s.Seq))
		})
		if next < len(runs) && runs[next].is(s.Stream) && runs[next].First <= s.Seq || s.Seq <= last[s.Stream] {
			continue
		}
		last[s.Stream] = s.Seq
		at := fit(s, StartOf(window)+s.At, runs[:next], runs[next:])
		s.At = at - StartOf(WindowOf(at))
		placed[WindowOf(at)] = append(placed[WindowOf(at)], s)
	}
	return placed
}

func fit(s Sample, at time.Duration, before, after []Run) time.Duration {
	if len(after) > 0 {
		at = min(at, after[0].From)
	}
	if len(before) == 0 {
		return at
	}
	last := before[len(before)-1]
	if s.Track.IsSound() && len(after) > 0 && after[0].Stream == last.Stream && after[0].From-last.To <= shortHole {
		return last.To + (after[0].From-last.To)*time.Duration(s.Seq-last.Last)/time.Duration(after[0].First-last.Last)
	}
	return max(at, last.To)
}

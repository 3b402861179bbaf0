package recording

import (
	"cmp"
	"slices"
	"time"
)

const (
	// mergeReach is how many windows apart two copies may have put one sample. Only recorders that have never reached each
	// other differ by more than a window, and relays' dates agree to a minute.
	mergeReach = int(2 * time.Minute / PieceSpan)
	// Samples that fill a hole of up to shortHole are spaced evenly in it.
	shortHole = 400 * time.Millisecond
)

// runsNear lists a stream's runs around a window in the order of their Seq, with times on the recording's clock.
func (m Manifest) runsNear(window int, stream Stream) (runs []Run) {
	i, _ := m.search(window - mergeReach)
	for ; i < len(m) && m[i].Window <= window+mergeReach; i++ {
		for _, r := range m[i].Runs {
			if r.Source == stream.Source && r.Stream == stream {
				r.From, r.To = r.From+StartOf(m[i].Window), r.To+StartOf(m[i].Window)
				runs = append(runs, r)
			}
		}
	}
	slices.SortFunc(runs, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	return runs
}

// Lacks reports whether another copy's piece has anything that this copy does not.
func (m Manifest) Lacks(theirs Summary) bool {
	if _, found := m.Find(theirs.Window); !found && len(theirs.Runs) == 0 {
		return true
	}
	return slices.ContainsFunc(theirs.Runs, func(wanted Run) bool { return !covers(m.runsNear(theirs.Window, wanted.Stream), wanted) })
}

func covers(runs []Run, wanted Run) bool {
	i := slices.IndexFunc(runs, func(r Run) bool { return r.First <= wanted.First && wanted.First <= r.Last })
	if i < 0 {
		return false
	}
	for i+1 < len(runs) && runs[i+1].Previous == runs[i].Last {
		i++
	}
	return runs[i].Last >= wanted.Last
}

// Place takes the samples of a window, by any recorder's clock. It gives those that this copy lacks, by the window that each
// belongs in here. One keeps its time unless that would put it out of its stream's order, or it fills a short hole.
func (m Manifest) Place(window int, samples []Sample) map[int][]Sample {
	placed, near := map[int][]Sample{}, map[Stream][]Run{}
	if _, found := m.Find(window); !found && len(samples) == 0 {
		placed[window] = nil
	}
	for _, s := range samples {
		runs, known := near[s.Stream]
		if !known {
			runs = m.runsNear(window, s.Stream)
			near[s.Stream] = runs
		}
		next, _ := slices.BinarySearchFunc(runs, s, func(r Run, s Sample) int { return cmp.Compare(r.Last, s.Seq) })
		if next < len(runs) && runs[next].First <= s.Seq {
			continue
		}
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
	if len(after) > 0 && after[0].From-last.To <= shortHole {
		return last.To + (after[0].From-last.To)*time.Duration(s.Seq-last.Last)/time.Duration(after[0].First-last.Last)
	}
	return max(at, last.To)
}

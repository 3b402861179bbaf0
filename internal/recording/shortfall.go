package recording

import (
	"cmp"
	"slices"
	"time"
)

// Recorders always differ by a few samples, and by layers and speakers that are not played. None of that is a shortfall.

// nearby is how far a copy's own samples stand in for those that it lacks.
const nearby = changeSpread / 2

// Shortfall gives the runs of another copy's piece without which this one is silent, still or in a lower layer for over half a second.
func (m Manifest) Shortfall(theirs Summary) []Run {
	return slices.DeleteFunc(slices.Clone(theirs.Runs), func(r Run) bool {
		if !r.isMedia() || m.standsIn(theirs.Window, r) {
			return true
		}
		_, lacks := m.Lacks(Summary{Window: theirs.Window, Runs: []Run{r}}) // it may have dated them otherwise
		return !lacks
	})
}

// standsIn reports whether the copy has something as good near each instant of a run.
func (m Manifest) standsIn(window int, wanted Run) bool {
	var spans [][2]time.Duration
	for i, _ := m.search(window - 1); i < len(m) && m[i].Window <= window+1; i++ {
		shift := StartOf(m[i].Window - window)
		for _, r := range m[i].Runs {
			if r.asGoodAs(wanted.Stream) {
				spans = append(spans, [2]time.Duration{shift + r.From - nearby, shift + r.To + nearby})
			} else if r.Name() != "" && wanted.Track == Camera { // it would clear what a late recorder took
				spans = append(spans, [2]time.Duration{shift + r.From, shift + r.From + changeSpread})
			}
		}
	}
	slices.SortFunc(spans, func(a, b [2]time.Duration) int { return cmp.Compare(a[0], b[0]) })
	at := wanted.From
	for _, span := range spans {
		if span[0] <= at {
			at = max(at, span[1])
		}
	}
	return at > wanted.To
}

func (s Stream) asGoodAs(other Stream) bool {
	if s.Source == other.Source {
		return s.Track == other.Track && s.Layer >= other.Layer && !s.Blank()
	}
	return other.Track == Camera && s.Track.OnStage() && !s.Blank()
}

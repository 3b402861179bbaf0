package recording

import (
	"fmt"
	"slices"
)

// LongestTrace is in windows. Another copy's run is found only within mergeReach.
const LongestTrace = mergeReach / 2

// Trace is a run that was taken down in a Window, during a cut. A copy that lacks it may lack that side's part of so many Windows.
type Trace struct {
	Window, Windows int
	Run             Run
}

// Telling gives a run of some samples that a copy would not lack by chance: a voice's if there is one.
func Telling(samples []Sample) (Run, bool) {
	heads := slices.Clone(samples)
	for i := range heads {
		heads[i].Data = nil
	}
	piece, _ := Summarize(0, Encode(heads)) // it has just been made
	for _, track := range []Track{Voice, Screen, Camera} {
		for _, r := range piece.Runs {
			if r.Track == track && r.isMedia() && (track == Screen && r.Key || r.To-r.From >= 2*changeSpread) {
				return r, true
			}
		}
	}
	return Run{}, false
}

// String is what ParseTrace reads.
func (t Trace) String() string {
	r := t.Run
	return fmt.Sprintf("%d %d %d %d %d %d %d %d %d %d %d", t.Window, t.Windows, r.Track, r.Codec, r.Layer, r.Source, r.Incarnation, r.First, r.Last, r.From, r.To)
}

// ParseTrace reads what only a relay writes.
func ParseTrace(text string) (t Trace) {
	r := &t.Run
	_, _ = fmt.Sscan(text, &t.Window, &t.Windows, &r.Track, &r.Codec, &r.Layer, &r.Source, &r.Incarnation, &r.First, &r.Last, &r.From, &r.To)
	return t
}

// Sought gives the run for each of the trace's windows, if the copy falls short of it.
func (m Manifest) Sought(t Trace) (sought Manifest) {
	runs := m.Shortfall(Summary{Window: t.Window, Runs: []Run{t.Run}})
	for i := range t.Windows * len(runs) {
		sought = append(sought, Summary{Window: t.Window + i, Runs: runs})
	}
	return sought
}

package recording

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"trunkline/internal/base/pack"
)

// An organiser cuts passages out of what is played, in whole windows. The stored pieces stay, so a cut can be undone.
// No picture of a passage is served, so none that follows from one is either. Package bridge makes those anew.

const (
	// MaxCuts is how many passages fit a register of the ledger.
	MaxCuts = 30
	// quoteLag is how long after its words a caption or an interpreter may have them. What follows a passage by less goes with it.
	quoteLag = 10 * time.Second
)

// CutsOf gives the windows that some passages touch.
func CutsOf(passages []Gap) (cuts Windows, err error) {
	for _, p := range passages {
		if !(p.From >= 0 && (p.To == 0 || p.To > p.From) && max(p.From, p.To) < StartOf(endless-1).Seconds()) {
			return nil, errors.New("a cut has from_s, and a later to_s unless it goes on to the end")
		}
		to := endless
		if p.To != 0 {
			to = int(math.Ceil(p.To / PieceSpan.Seconds()))
		}
		cuts = cuts.With(Windows{{int(p.From / PieceSpan.Seconds()), to}})
	}
	if len(cuts) > MaxCuts {
		return nil, fmt.Errorf("a recording has at most %d cuts", MaxCuts)
	}
	return cuts, nil
}

// Pack writes a format byte, and the distance to each end of each range. A length of zero is endless.
func (w Windows) Pack() string {
	packed, last := pack.Writer{1}, 0
	for _, r := range w {
		packed, last = packed.Uint(uint64(r[0]-last)).Uint(uint64(max(0, r[1]%endless-r[0]))), r[1]
	}
	return string(packed)
}

// UnpackCuts undoes Pack. What it cannot read cuts everything.
func UnpackCuts(packed string) (cuts Windows) {
	r := pack.NewReader([]byte(packed))
	known := r.Byte() == 1
	for last := 0; r.OK() && r.More(); last = cuts[len(cuts)-1][1] {
		from := last + int(r.UintUpTo(endless))
		cuts = append(cuts, [2]int{from, endless})
		if length := int(r.UintUpTo(endless)); length > 0 {
			cuts[len(cuts)-1][1] = from + length
		}
	}
	if !known || !r.OK() {
		return Before(Forever)
	}
	return cuts
}

// quotes reports whether a track repeats what has been said.
func (t Track) quotes() bool { return t == Caption || t == Interpretation }

// Quoted has the windows whose captions and interpreters may have words of some cuts.
func (w Windows) Quoted() (quoted Windows) {
	for _, r := range w {
		quoted = quoted.With(Windows{{r[0], r[1] + min(WindowOf(quoteLag), endless-r[1])}})
	}
	return quoted
}

// Window is the piece's place on the recording's clock.
func (p *Piece) Window() int { return windowOfName(p.Name) }

// Bridged reports whether the piece lacks pictures that follow from a cut.
func (e *Edit) Bridged() bool { return slices.Contains(e.shown, shownRun{run: bridged}) }

// ShowsStage takes the summary of the stored piece.
func (e *Edit) ShowsStage(s Summary) bool {
	return slices.ContainsFunc(e.shown, func(shown shownRun) bool {
		return shown.run == addedBlank || shown.run < len(s.Runs) && s.Runs[shown.run].Track.OnStage()
	})
}

// Betrays reports whether a piece that was named before some cuts has anything of them.
func (e *Edit) Betrays(cuts Windows, piece []byte) bool {
	if !cuts.Quoted().Has(e.Window) {
		return false
	}
	samples, _ := Parse(piece) // Apply has made it
	return cuts.Has(e.Window) || slices.ContainsFunc(samples, func(s Sample) bool { return s.Track.quotes() })
}

// cutOut takes the pictures that depend on a passage out of some edits, and ends the stage's picture where one has changed it.
func (m Manifest) cutOut(cuts Windows, edits []Edit, keyed []bool) {
	type chain struct {
		Stream
		last uint32
	}
	broken, stale := map[chain]bool{}, false
	for i, s := range m {
		cut := cuts.Has(s.Window)
		for _, r := range s.Runs {
			if r.Track.IsPicture() && (cut || !r.Key && broken[chain{r.Stream, uint32(r.Previous)}]) {
				broken[chain{r.Stream, uint32(r.Last)}] = true
			}
		}
		shown := len(edits[i].shown)
		edits[i].shown = slices.DeleteFunc(edits[i].shown, func(shown shownRun) bool {
			if shown.run == addedBlank {
				stale = stale || cut
				return false
			}
			r := s.Runs[shown.run]
			stale = stale || cut && r.Track.OnStage()
			lost := broken[chain{r.Stream, uint32(r.Last)}]
			keyed[i] = keyed[i] || lost && r.Track.OnStage()
			return lost
		})
		if len(edits[i].shown) < shown || stale {
			edits[i].shown = append(edits[i].shown, shownRun{run: bridged})
		}
		if cuts.Quoted().Has(s.Window) {
			for j, r := range s.Runs {
				if r.Track.quotes() {
					edits[i].shown = append(slices.DeleteFunc(edits[i].shown, func(shown shownRun) bool { return shown.run == j }), shownRun{run: j})
				}
			}
		}
		if stale && !cut && s.played() {
			edits[i].shown, keyed[i], stale = append(edits[i].shown, shownRun{run: addedBlank}), true, false
		}
	}
}

// Blackout is how long the stage is black after a cut, where there is no ffmpeg. Times are in seconds.
type Blackout struct {
	// At is its place in what is played.
	At      float64 `json:"at_s"`
	Seconds float64 `json:"duration_s"`
	// Resumes is where the cut ends, and Keyframe is where it would have to end to keep the picture. Both count from when the recording began.
	Resumes  float64 `json:"resumes_s"`
	Keyframe float64 `json:"keyframe_s"`
}

// addBlackout takes the first piece after a cut.
func (x *Index) addBlackout(piece Piece, edit *Edit, stage []*gop, end time.Duration) {
	start := StartOf(edit.Window)
	g := shownAt(stage, start)
	if g == nil || g.Blank() || g.from == start || !slices.Contains(edit.shown, shownRun{run: addedBlank}) {
		return
	}
	until := min(g.to, end)
	if next := begunBy(stage, start); next < len(stage) {
		until = min(stage[next].from, end)
	}
	x.Blackouts = append(x.Blackouts, Blackout{piece.Start.Seconds(), max(0, until-start).Round(time.Millisecond).Seconds(), start.Seconds(), StartOf(WindowOf(g.from)).Seconds()})
}

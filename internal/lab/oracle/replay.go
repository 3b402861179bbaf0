package oracle

import (
	"slices"
	"time"
)

// Replay is what was decided of a finished recording, and what was served of it. Filled are the windows that have anything to play at any relay. Of an empty one, some copies have a piece and some none.
type Replay struct {
	Filled   []int
	Edits    []Edit
	Viewings []Viewing
}

// Edit replaces the recording's cuts with one From a window and up To another, or else publishes or hides it.
type Edit struct {
	Call
	Cuts      bool
	Span      [2]int
	Published bool
}

func (e Edit) String() string {
	if e.Cuts {
		return e.describe("cut %v", e.Span)
	}
	return e.describe("publish %t", e.Published)
}

func (e Edit) leavesOut(window int) bool { return e.Span[0] <= window && window < e.Span[1] }

// Viewing has the windows of which anything was served, or says that the recording was Shut. A Whole one claims to have all.
type Viewing struct {
	Call
	Windows []int
	// ByViewer is false for the API, which hiding does not shut.
	ByViewer, Whole, Shut bool
}

func (v Viewing) String() string {
	return v.describe("get the windows %v, as a viewer %t, shut %t", v.Windows, v.ByViewer, v.Shut)
}

// returnsWithin is how long a relay may go on withholding what has been given back.
const returnsWithin = 3 * time.Second

// JudgeReplay applies rule 3 to cuts: nothing is served that every edit which may stand withholds, and nothing else is withheld.
// The first Edit of each kind is how it began.
func JudgeReplay(r *Replay) *Verdict {
	j := new(judge)
	for _, v := range r.Viewings {
		if v.Outcome != Done {
			continue
		}
		cuts, audiences := r.standing(true, v.From, v.To), r.standing(false, v.From, v.To)
		for _, window := range v.Windows {
			j.expect(slices.ContainsFunc(cuts, func(e Edit) bool { return !e.leavesOut(window) }), 3, "what is cut is served", window, v, cuts)
		}
		if v.ByViewer && !v.Shut {
			j.expect(slices.ContainsFunc(audiences, func(e Edit) bool { return e.Published }), 3, "what is hidden is served", v, audiences)
		}
		cuts, audiences = r.standing(true, v.From-returnsWithin, v.To), r.standing(false, v.From-returnsWithin, v.To)
		if v.Shut {
			j.expect(v.ByViewer && slices.ContainsFunc(audiences, func(e Edit) bool { return !e.Published }), 3, "what is published is shut", v, audiences)
		} else if v.Whole {
			filled := slices.DeleteFunc(slices.Clone(v.Windows), func(window int) bool { return !slices.Contains(r.Filled, window) })
			fits := func(e Edit) bool {
				return slices.Equal(filled, slices.DeleteFunc(slices.Clone(r.Filled), e.leavesOut))
			}
			j.expect(slices.ContainsFunc(cuts, fits), 3, "a replay is not the recording less its cuts", r.Filled, v, cuts)
		}
	}
	return &j.Verdict
}

// standing gives the edits of a kind that may be the last at some time in a span.
func (r *Replay) standing(cuts bool, from, to time.Duration) (possible []Edit) {
	for _, e := range r.Edits {
		replaces := func(later Edit) bool { return later.Cuts == cuts && e.doneBefore(later.From) && later.doneBefore(from) }
		if e.Cuts == cuts && e.mayActBefore(to) && !slices.ContainsFunc(r.Edits, replaces) {
			possible = append(possible, e)
		}
	}
	return possible
}

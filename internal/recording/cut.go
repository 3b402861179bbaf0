package recording

import (
	"cmp"
	"math"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

const (
	// unnoticed is a gap between pictures that is not yet a freeze.
	unnoticed = 150 * time.Millisecond
	// changeSpread is how far apart two recorders can see one change of the stage.
	changeSpread = 500 * time.Millisecond
	// latestChange is the same for one that was held up, or had to wait for a keyframe.
	latestChange = 5 * time.Second
	// Forever is later than any end.
	Forever = time.Duration(math.MaxInt64)
)

// gop is a keyframe and the pictures that follow from it.
type gop struct {
	Stream
	from, to time.Duration
	last     media.Seq
	parts    []gopPart
	// until is when another stream takes the stage.
	until time.Duration
}

// gopPart is a run, by its place in a manifest.
type gopPart struct {
	piece, run int
	from       time.Duration
	vantage    Vantage
}

func (g *gop) vantageAt(at time.Duration) Vantage {
	i := slices.IndexFunc(g.parts, func(p gopPart) bool { return p.from > at })
	if i < 0 {
		i = len(g.parts)
	}
	return g.parts[max(i-1, 0)].vantage
}

// over reports whether a camera has long given the stage up. A picture that follows it then must not hide what came between.
func (g *gop) over(at time.Duration, newest *gop) bool {
	return g.Track == Camera && at-g.to > changeSpread && newest.Source != g.Source && newest.to > g.to+changeSpread
}

// gops lists what can be decoded of some tracks, in order of time.
func (m Manifest) gops(muted Mutes, counts func(Track) bool) (gops []*gop) {
	open := map[Stream]*gop{}
	for i, piece := range m {
		start := StartOf(piece.Window)
		for j, r := range piece.Runs {
			if limit := muted.limit(piece.Window, &r); limit <= r.From || muted.resumption(piece.Window, &r) > 0 {
				continue
			} else if limit <= r.To {
				r.To, r.Last = limit, r.First // so nothing follows from it
			}
			g := open[r.Stream]
			if r.Key && counts(r.Track) {
				g = &gop{Stream: r.Stream, from: start + r.From, until: Forever}
				open[r.Stream], gops = g, append(gops, g)
			} else if g == nil || g.last != r.Previous || g.over(start+r.From, gops[len(gops)-1]) {
				continue
			}
			g.to, g.last, g.parts = start+r.To, r.Last, append(g.parts, gopPart{i, j, start + r.From, r.Vantage})
		}
	}
	slices.SortStableFunc(gops, func(a, b *gop) int { return cmp.Compare(a.from, b.from) })
	return gops
}

// cut chooses the stage: the gops that are shown, each from its start until the next.
func (m Manifest) cut(muted Mutes) []*gop { return choose(m.gops(muted, Track.OnStage), m.shares()) }

func choose(gops []*gop, shares shares) (shown []*gop) {
	var first *gop // of the source that is shown
	seen := map[protocol.SourceID]time.Duration{}
	for i, g := range gops {
		last, known := seen[g.Source]
		seen[g.Source] = max(last, g.to)
		if g.Name() != "" && first != nil { // it has no earlier picture to go by
			last, known = g.from, true
		}
		late := known && shares.outlasts(first, g.from, last) && g.givesWayTo(first, gops[i+1:])
		late = late || known && g.from-last <= unnoticed && first != nil && g.trails(shown[len(shown)-1], gops[i+1:])
		if late || first != nil && !g.replaces(shown[len(shown)-1], gops[i+1:]) {
			continue
		}
		if first == nil || first.Source != g.Source || g.Blank() {
			first = g
		}
		shown = append(shown, g)
	}
	for i := len(shown) - 2; i >= 0; i-- {
		shown[i].until = shown[i+1].from
		if shown[i].Stream == shown[i+1].Stream {
			shown[i].until = shown[i+1].until
		}
	}
	return shown
}

// replaces reports whether the stage changes to g. There is no way back to the rest of the current one.
func (g *gop) replaces(current *gop, later []*gop) bool {
	if g.Blank() {
		return g.clears(current)
	}
	hidden := current.to - g.from
	if hidden < 0 || g.Stream == current.Stream || current.Blank() {
		return true
	}
	if g.Source == current.Source && g.Incarnation == current.Incarnation {
		asGood := func(other *gop) bool { return other.Source != g.Source || other.Layer >= max(g.Layer, current.Layer) }
		if g.Layer > current.Layer {
			return reach(g.to, current.to, later, asGood) >= current.to-unnoticed
		}
		return reach(current.to, g.to, later, asGood) < g.to-unnoticed
	}
	switch own, theirs := g.parts[0].vantage, current.vantageAt(g.from+changeSpread); {
	case own < theirs:
		return true
	case g.Track == Screen && current.Track != Screen && hidden <= changeSpread: // it may rest on its first picture
		return true
	case current.givesWayTo(g, later):
		return true
	case own == theirs:
		return reach(g.to, current.to+1, later, func(other *gop) bool { return other.Source == g.Source }) > current.to
	case own == CutOff && hidden > unnoticed: // the audience saw none of it
		return false
	default:
		filled := g.to - reach(current.to, g.to, later, func(other *gop) bool { return other.parts[0].vantage <= theirs })
		return hidden <= changeSpread && filled > hidden
	}
}

// trails reports whether a camera, which has had pictures until g, ends soon after while the next goes on.
// Its recorder saw that change late, and the next camera's keyframe has passed.
func (g *gop) trails(next *gop, later []*gop) bool {
	limit := min(next.to, g.from+changeSpread)
	return g.Track == Camera && g.Source != next.Source && reach(g.to, limit, later, func(other *gop) bool { return other.Source == g.Source }) < limit
}

// givesWayTo reports whether g's source ends soon after a screen has begun, and so is only what a recorder took that changed late.
// The screen may rest on its first picture, which nothing would bring back.
func (g *gop) givesWayTo(screen *gop, later []*gop) bool {
	unseen := screen.parts[0].vantage == CutOff && g.vantageAt(screen.from+changeSpread) != CutOff
	if screen.Track != Screen || screen.Blank() || g.Source == screen.Source || unseen {
		return false
	}
	limit := screen.from + latestChange
	return reach(g.to, limit, later, func(other *gop) bool { return other.Source == g.Source }) < limit
}

// reach is how far some of the later gops carry the stage on with no freeze. It looks no further than a limit.
func reach(from, limit time.Duration, later []*gop, counts func(*gop) bool) time.Duration {
	for _, g := range later {
		if from >= limit || g.from > from+unnoticed {
			break
		}
		if counts(g) {
			from = max(from, g.to)
		}
	}
	return from
}

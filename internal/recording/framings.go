package recording

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"trunkline/protocol"
)

// Framing says where the pictures go from a time on. The main shot is the stage, and each other is its source's Face track.
// With no shots the stage is all.
type Framing struct {
	At    time.Duration
	Shots []protocol.Shot
}

// TimedShots is a Framing as players and the API have it, in seconds.
type TimedShots struct {
	At    float64         `json:"at_s"`
	Shots []protocol.Shot `json:"shots,omitempty"`
}

// Scenes gives the Framings in that form.
func (x *Index) Scenes() []TimedShots {
	scenes := []TimedShots{}
	for _, f := range x.Framings {
		scenes = append(scenes, TimedShots{f.At.Seconds(), f.Shots})
	}
	return scenes
}

// firstFace is how long a face may wait for its keyframe.
const firstFace = 3 * time.Second

// framer makes one series of framings from all recorders' notes. A recorder may have died, lagged or been cut off since its
// last. So of those with the latest scene it goes by the one whose faces have pictures, and then by the newest.
type framer struct {
	directions []Direction // that are yet to come
	standing   []Direction // the last of each author, the newest first
	names      map[protocol.SourceID]string
	stage      []*gop
	faces      map[protocol.SourceID][]*gop
	muted      Mutes
	// changes are the other times at which a framing can change, in order.
	changes []time.Duration
	places  map[int]int // in the Index, by that in the manifest
}

func newFramer(directions []Direction, stage []*gop, faces map[protocol.SourceID][]*gop, muted Mutes) *framer {
	directions = withoutRepeats(directions)
	f := &framer{directions: directions, names: map[protocol.SourceID]string{}, stage: stage, faces: faces, muted: muted, places: map[int]int{}}
	for _, d := range directions {
		f.changes = append(f.changes, d.at)
		for _, shot := range d.Shots {
			f.names[shot.Source] = cmp.Or(shot.Name, f.names[shot.Source])
		}
	}
	for _, g := range stage {
		f.changes = append(f.changes, g.from)
	}
	for source := range faces {
		for _, span := range muted[source] {
			f.changes = append(f.changes, span[:]...)
		}
	}
	slices.Sort(f.changes)
	return f
}

// frame adds the framings of the Index's next piece, and sets its FacePiece. It reports whether the piece begins with no stage.
func (f *framer) frame(x *Index, piece *Piece, place int, start time.Duration) (panel bool) {
	f.places[place], piece.FacePiece = len(x.Pieces), len(x.Pieces)
	for at := start; at < start+piece.Duration; {
		shots := f.shotsAt(at)
		if last := len(x.Framings) - 1; last < 0 && shots != nil || last >= 0 && !slices.Equal(x.Framings[last].Shots, shots) {
			x.Framings = append(x.Framings, Framing{piece.Start + at - start, shots})
		}
		for _, shot := range shots {
			if g := shownAt(f.faces[shot.Source], at); g != nil && !shot.Main() && at-g.to < firstFace {
				piece.FacePiece = min(piece.FacePiece, f.places[g.parts[0].piece])
			}
		}
		panel = panel || at == start && len(shots) > 0 && !shots[0].Main()
		next, _ := slices.BinarySearch(f.changes, at+1)
		if next == len(f.changes) {
			break
		}
		at = f.changes[next]
	}
	return panel
}

func begunBy(gops []*gop, at time.Duration) int {
	return sort.Search(len(gops), func(i int) bool { return gops[i].from > at })
}

// shownAt is the last of some gops to have begun by a time, or nil.
func shownAt(gops []*gop, at time.Duration) *gop {
	if begun := begunBy(gops, at); begun > 0 {
		return gops[begun-1]
	}
	return nil
}

// shotsAt takes times in order.
func (f *framer) shotsAt(at time.Duration) []protocol.Shot {
	for ; len(f.directions) > 0 && f.directions[0].at <= at; f.directions = f.directions[1:] {
		d := f.directions[0]
		// An earlier scene's note goes for good, or it would be the latest again once an ending has voided the scene.
		f.standing = slices.Insert(slices.DeleteFunc(f.standing, func(old Direction) bool { return old.Author == d.Author || old.Version < d.Version }), 0, d)
	}
	if len(f.standing) == 0 {
		return nil
	}
	shots := slices.Clone(slices.MaxFunc(f.standing, func(a, b Direction) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(f.evidence(a, at), f.evidence(b, at)))
	}).Shots)
	for i := range shots {
		shot := &shots[i]
		if shot.Main() {
			*shot = protocol.Shot{Name: f.stageName(at, shot.Name), Box: shot.Box}
		} else if slices.ContainsFunc(f.muted[shot.Source], func(span [2]time.Duration) bool { return span[0] <= at && at < span[1] }) {
			shot.Source = 0
		}
	}
	if len(shots) == 1 && shots[0].Name == "" {
		return nil
	}
	return shots
}

// stageName goes by whose picture is on the stage, which changes a moment apart from the note.
func (f *framer) stageName(at time.Duration, noted string) string {
	if g := shownAt(f.stage, at); noted != "" && g != nil && !g.Blank() {
		return f.names[g.Source]
	}
	return ""
}

// evidence counts the faces of a note that have pictures soon after a time, less those that have none. An Interim note has the least.
func (f *framer) evidence(d Direction, at time.Duration) (count int) {
	if d.Interim {
		return math.MinInt
	}
	for _, shot := range d.Shots {
		switch g := shownAt(f.faces[shot.Source], at+firstFace); {
		case shot.Main() || shot.Source == 0:
		case g != nil && g.to >= at+changeSpread:
			count++
		default:
			count--
		}
	}
	return count
}

package recording

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Each recorder notes the scene that it knows and the shots that it takes, at each change, and whose each source is.
// One beyond a cut goes on under an older scene. The Index leaves out what it took of those who were off air by then, and in the end that is erased.

// Direction is one recorder's note. It holds until that recorder's next.
type Direction struct {
	Author uint32 `json:"author"`
	Number int64  `json:"number"` // tells it from the author's others
	// Version is that of Pin, which is an encoded media.Pin.
	Version uint64 `json:"version,omitempty"`
	Pin     []byte `json:"pin,omitempty"`
	// Shots are none if the stage is all.
	Shots []protocol.Shot `json:"shots,omitempty"`

	at time.Duration
}

// Sample has no source.
func (d *Direction) Sample() Sample {
	text, _ := json.Marshal(d) // of plain data
	return Sample{Stream: Stream{Track: Scene, Text: string(text)}, Seq: 1}
}

// Billing says whose a source is, and what. A screen's sound counts as the screen. The version of the scene keeps it from being merged with an earlier one.
func Billing(source protocol.SourceID, kind media.Kind, ofScreen bool, participant string, version uint64) Sample {
	if ofScreen {
		kind = media.Screen
	}
	return Sample{Stream: Stream{Track: Scene, Source: source, Incarnation: uint32(kind), Text: participant, Language: strconv.FormatUint(version, 10)}, Seq: 1}
}

// directions are in order of time.
func (m Manifest) directions() (all []Direction) {
	for _, piece := range m {
		for _, r := range piece.Runs {
			if r.Track != Scene || r.Source != 0 {
				continue
			}
			if d := (Direction{at: StartOf(piece.Window) + r.From}); json.Unmarshal([]byte(r.Text), &d) == nil {
				all = append(all, d)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Direction) int { return cmp.Compare(a.at, b.at) })
	return all
}

// withOffAir adds the spans in which a scene left a source out, from when any recorder first knew of it.
func (m Manifest) withOffAir(muted Mutes) Mutes {
	var firsts []Direction
	for _, d := range m.directions() {
		if len(firsts) == 0 || d.Version > firsts[len(firsts)-1].Version {
			firsts = append(firsts, d)
		}
	}
	pins := make([]media.Pin, len(firsts))
	for i, d := range firsts {
		pins[i] = media.DecodePin(string(d.Pin))
	}
	billed := map[protocol.SourceID]bool{}
	for _, piece := range m {
		for _, r := range piece.Runs {
			if r.Track != Scene || r.Source == 0 || billed[r.Source] {
				continue
			}
			billed[r.Source] = true
			var hearings []hearing
			for i, d := range firsts {
				hearings = append(hearings, hearing{Ruled{Version: d.Version + 1, Stops: !pins[i].Airs(media.Kind(r.Incarnation), false, r.Text)}, d.at})
			}
			for _, span := range stoppedBy(hearings, nil) {
				if span[0] < span[1] {
					muted[r.Source] = append(muted[r.Source], m.widened(r.Source, span))
				}
			}
		}
	}
	return muted
}

// cutFaces chooses each face's gops, as cut does the stage's.
func (m Manifest) cutFaces(muted Mutes) map[protocol.SourceID][]*gop {
	faces := map[protocol.SourceID][]*gop{}
	for _, g := range m.gops(muted, func(t Track) bool { return t == Face }) {
		faces[g.Source] = append(faces[g.Source], g)
	}
	for source, gops := range faces {
		faces[source] = choose(gops, nil)
	}
	return faces
}

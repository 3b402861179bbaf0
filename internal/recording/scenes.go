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
	// Interim says that they are the last scene's, while its recorder waits for a keyframe.
	Interim bool `json:"interim,omitempty"`

	at time.Duration
}

// Chosen is a scene in the ledger's history. Version and Pin are a Direction's.
type Chosen struct {
	Version uint64
	Pin     []byte
	// Until is the version of the ruling that has replaced it, or zero.
	Until uint64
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

// directions are in order of time. A repeat has no Author, and only the scene.
func (m Manifest) directions() (all []Direction) {
	for at, r := range m.notes {
		if d := (Direction{at: at}); r.Track == Scene && r.Source == 0 && json.Unmarshal([]byte(r.Text), &d) == nil {
			all = append(all, d)
		}
	}
	slices.SortStableFunc(all, byTime)
	return all
}

func withoutRepeats(directions []Direction) []Direction {
	return slices.DeleteFunc(slices.Clone(directions), func(d Direction) bool { return d.Author == 0 })
}

func byTime(a, b Direction) int { return cmp.Compare(a.at, b.at) }

// firstsOf has each scene's first note, unless a later scene's came before that.
func firstsOf(directions []Direction) (firsts []Direction) {
	for _, d := range directions {
		if len(firsts) == 0 || d.Version > firsts[len(firsts)-1].Version {
			firsts = append(firsts, d)
		}
	}
	return firsts
}

// withDated adds a note at the date of each change of scene whose own first note the copy may lack.
func withDated(noted []Direction, scenes []Chosen, dateOf func(version uint64) (at time.Duration, mayLack bool)) []Direction {
	directions, pins := slices.Clone(noted), map[uint64][]byte{}
	for _, d := range directions {
		pins[d.Version] = d.Pin
	}
	for _, s := range scenes {
		pins[s.Version] = s.Pin
	}
	for _, s := range scenes {
		for _, version := range []uint64{s.Version, s.Until} {
			if at, mayLack := dateOf(version); mayLack {
				directions = append(directions, Direction{Version: version, Pin: pins[version], at: at})
			}
		}
	}
	slices.SortStableFunc(directions, byTime)
	return directions
}

// billings says of each source whether a scene has it on air.
func (m Manifest) billings() map[protocol.SourceID]func(pin []byte) bool {
	airs := map[protocol.SourceID]func([]byte) bool{}
	for _, r := range m.notes {
		if r.Track == Scene && r.Source != 0 && airs[r.Source] == nil {
			airs[r.Source] = func(pin []byte) bool {
				return media.DecodePin(string(pin)).Airs(media.Kind(r.Incarnation), false, r.Text)
			}
		}
	}
	return airs
}

// withOffAir adds the spans in which a scene left a source out, from when any recorder first knew of it.
func (m Manifest) withOffAir(muted Mutes, directions []Direction) Mutes {
	firsts := firstsOf(directions)
	for source, airs := range m.billings() {
		var hearings []hearing
		for _, d := range firsts {
			hearings = append(hearings, hearing{Ruled{Version: d.Version + 1, Stops: !airs(d.Pin)}, d.at})
		}
		for _, span := range stoppedBy(hearings, nil) {
			if span[0] < span[1] {
				muted[source] = append(muted[source], m.widened(source, span))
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

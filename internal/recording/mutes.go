package recording

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"trunkline/protocol"
)

// A source beyond a cut goes on after a host has stopped it, and a recorder there takes it down. So each recorder notes whose
// each source is, and when it heard of each ruling. The Index leaves out what was sent against one, and nothing is deleted.

// rulingSpread is how far apart a recorder and a source's home can hear of a ruling with no fault.
const rulingSpread = time.Second

// Matter is what a ruling decides: a topic of the ledger, for a participant's name.
// With no name, it exempts a source from that topic for the whole recording.
type Matter struct {
	Name  string
	Topic uint8
}

// Ruled is a host's ruling. Of those on one topic that apply to a source, the highest Version stands.
type Ruled struct {
	Matter
	Version uint64
	Stops   bool
}

// Sample says that rulings on the matter apply to a source.
func (m Matter) Sample(source protocol.SourceID) Sample {
	return Sample{Stream: Stream{Track: Sender, Source: source, Incarnation: uint32(m.Topic), Text: m.Name}, Seq: 1}
}

// Sample says that a relay has heard of the ruling.
func (r Ruled) Sample(relay uint32) Sample {
	stream := Stream{Track: Ruling, Source: protocol.SourceID(relay), Incarnation: uint32(r.Topic), Text: r.Name, Language: strconv.FormatUint(r.Version, 10)}
	return Sample{Stream: stream, Seq: 1, Key: r.Stops}
}

type hearing struct {
	Ruled
	at time.Duration
}

// mutes has the spans in which sources were stopped, on the recording's clock.
type mutes map[protocol.SourceID][][2]time.Duration

func (m Manifest) mutes() mutes {
	type subject struct {
		source protocol.SourceID
		topic  uint8
	}
	heard, matters := map[Matter][]hearing{}, map[subject][]Matter{}
	for _, piece := range m {
		for _, r := range piece.Runs {
			matter := Matter{r.Text, uint8(r.Incarnation)}
			if who := (subject{r.Source, matter.Topic}); r.Track == Sender && !slices.Contains(matters[who], matter) {
				matters[who] = append(matters[who], matter)
			} else if r.Track == Ruling {
				version, _ := strconv.ParseUint(r.Language, 10, 64) // only a relay writes it
				heard[matter] = append(heard[matter], hearing{Ruled{matter, version, r.Key}, StartOf(piece.Window) + r.From})
			}
		}
	}
	spans := mutes{}
	for who, own := range matters {
		if slices.Contains(own, Matter{Topic: who.topic}) {
			continue
		}
		var hearings []hearing
		for _, matter := range own {
			hearings = append(hearings, heard[matter]...)
		}
		spans[who.source] = append(spans[who.source], stoppedBy(hearings)...)
	}
	return spans
}

func stoppedBy(hearings []hearing) (spans [][2]time.Duration) {
	slices.SortFunc(hearings, func(a, b hearing) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.Version, a.Version)) })
	var stands Ruled
	for _, h := range hearings {
		switch {
		case h.Version <= stands.Version:
			continue
		case h.Stops && !stands.Stops:
			spans = append(spans, [2]time.Duration{h.at + rulingSpread, Forever})
		case !h.Stops && stands.Stops:
			spans[len(spans)-1][1] = h.at - rulingSpread
		}
		stands = h.Ruled
	}
	return spans
}

// limit is how far into its piece a run is played. One that goes on after a mute is played whole.
func (m mutes) limit(window int, r *Run) time.Duration {
	limit, start := PieceSpan, StartOf(window)
	for _, span := range m[r.Source] {
		if r.Track != Caption && !r.Blank() && span[0] <= start+r.To && start+r.To < span[1] {
			limit = min(limit, max(0, span[0]-start))
		}
	}
	return limit
}

// played is false for a piece that has nothing but rulings, which were made while no source was live.
func (s *Summary) played() bool {
	return len(s.Runs) == 0 || slices.ContainsFunc(s.Runs, func(r Run) bool { return r.Track != Ruling })
}

package recording

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"trunkline/protocol"
)

// A source beyond a cut goes on after a host has stopped it, and a recorder there takes it down. So each recorder notes whose
// each source is, and when it heard of each ruling. The Index leaves out what was sent against one, and in the end that is erased.

// rulingSpread is how far apart a recorder and a source's home can hear of a ruling with no fault.
const rulingSpread = time.Second

// Matter is what a ruling decides: a topic of the ledger, for a participant's name.
// With no name, it exempts a source from that topic for the whole recording.
type Matter struct {
	Name  string
	Topic uint8
}

// Ruled is a host's ruling. Of those on one topic that apply to a source, the highest Version stands.
// Version zero says that a restored ledger has no stop on the matter. It ends one that is not in the ledger's history, and that nobody hears of again.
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

func (r *Run) ruled() Ruled {
	version, _ := strconv.ParseUint(r.Language, 10, 64) // only a relay writes it
	return Ruled{Matter{r.Text, uint8(r.Incarnation)}, version, r.Key}
}

// Rulings lists those on senders that its recorders have noted.
func (m Manifest) Rulings() (rulings []Ruled) {
	for _, piece := range m {
		for _, r := range piece.Runs {
			if r.Track == Ruling && r.Incarnation != retracted && !r.isRepeat() {
				rulings = append(rulings, r.ruled())
			}
		}
	}
	return rulings
}

type hearing struct {
	Ruled
	at time.Duration
}

// Mutes has the spans in which sources were stopped or off air, on the recording's clock.
type Mutes map[protocol.SourceID][][2]time.Duration

// Mutes is final only once the copy has every recorder's notes.
func (m Manifest) Mutes(ledger Ledger) Mutes {
	return m.withOffAir(m.mutesBy(ledger, func(_ protocol.SourceID, _ []Matter, hearings []hearing) []hearing { return hearings }), m.directions())
}

// withheld is Mutes for a reader. Where the copy may lack a ruling's first note, as just after a heal, its date stands in for that.
// A ruling can come into force long after its date. So a date erases nothing, and withholds only within those stretches,
// unless they lead up to a note, or the piece of that date is missing.
func (m Manifest) withheld(ledger Ledger) Mutes {
	if ledger.Start == 0 || ledger.Lacks == nil {
		return m.Mutes(ledger)
	}
	var lacks Windows // in milliseconds
	for _, g := range ledger.Lacks {
		lacks = lacks.With(Windows{{int(g.From * 1000), cmp.Or(int(g.To*1000), math.MaxInt32)}})
	}
	var senders []Matter
	for _, r := range m.notes {
		if r.Track == Sender {
			senders = append(senders, Matter{r.Text, uint8(r.Incarnation)})
		}
	}
	dateOf := func(version uint64) (at time.Duration, mayLack bool) {
		at = time.UnixMilli(int64(version)).Sub(time.UnixMilli(int64(ledger.Start)))
		return at, at >= 0 && lacks.Within(Millis(at, at+rulingSpread+time.Millisecond)) != nil
	}
	lostAt := func(version uint64) (at time.Duration, mayBeLost bool) {
		at, _ = dateOf(version)
		return at, at >= 0 && ledger.Missing.Within(Between(at, at+rulingSpread)) != nil
	}
	dated := map[Matter][]hearing{}
	for _, r := range ledger.historyOf(senders) {
		if at, mayLack := dateOf(r.Version); mayLack {
			dated[r.Matter] = append(dated[r.Matter], hearing{r, at})
		}
	}
	byDates := func(all bool) Mutes {
		return m.mutesBy(ledger, func(_ protocol.SourceID, matters []Matter, hearings []hearing) []hearing {
			noted := slices.Clone(hearings)
			for _, matter := range matters {
				for _, h := range dated[matter] {
					leadsTo := func(note hearing) bool {
						return note.Ruled == h.Ruled && Millis(h.at+rulingSpread, note.at-rulingSpread).Without(lacks) == nil
					}
					if _, lost := lostAt(h.Version); all || lost || !h.Stops || slices.ContainsFunc(noted, leadsTo) {
						hearings = append(hearings, h)
					}
				}
			}
			return hearings
		})
	}
	muted, directions := byDates(false), m.directions()
	for source, spans := range m.withOffAir(byDates(true), withDated(directions, ledger.scenes(), dateOf)) {
		for _, span := range spans {
			for _, part := range Millis(span[0], span[1]).Within(lacks) {
				muted[source] = append(muted[source], [2]time.Duration{time.Duration(part[0]) * time.Millisecond, time.Duration(part[1]) * time.Millisecond})
			}
		}
	}
	if ledger.Missing != nil {
		muted = m.withOffAir(muted, withDated(directions, ledger.scenes(), lostAt))
	}
	return m.withOffAir(muted, directions)
}

// mutesBy takes a way to choose among the hearings on a source's matters of one topic.
func (m Manifest) mutesBy(ledger Ledger, choose func(protocol.SourceID, []Matter, []hearing) []hearing) Mutes {
	type subject struct {
		source protocol.SourceID
		topic  uint8
	}
	heard, matters := map[Matter][]hearing{}, map[subject][]Matter{}
	for at, r := range m.notes {
		matter := Matter{r.Text, uint8(r.Incarnation)}
		if who := (subject{r.Source, matter.Topic}); r.Track == Sender && !slices.Contains(matters[who], matter) {
			matters[who] = append(matters[who], matter)
		} else if r.Track == Ruling {
			h := hearing{r.ruled(), at}
			if h.Stops && h.Version < ledger.Start { // its source's home may hear of it only after the start
				h.at = -rulingSpread
			}
			heard[matter] = append(heard[matter], h)
		}
	}
	spans := Mutes{}
	for who, own := range matters {
		if slices.Contains(own, Matter{Topic: who.topic}) {
			continue
		}
		var hearings []hearing
		for _, matter := range own {
			hearings = append(hearings, heard[matter]...)
		}
		var history []Ruled
		if slices.ContainsFunc(hearings, func(h hearing) bool { return h.Version == 0 }) {
			history = ledger.historyOf(own)
		}
		for _, span := range stoppedBy(choose(who.source, own, hearings), history) {
			if span[0] < span[1] {
				spans[who.source] = append(spans[who.source], m.widened(who.source, span))
			}
		}
	}
	return spans
}

// widened takes back the allowance at each end of a span at which its source has plainly not heard of the ruling.
func (m Manifest) widened(source protocol.SourceID, span [2]time.Duration) [2]time.Duration {
	from, to := span[0], span[1]
	if m.sends(source, from, min(to, from+rulingSpread)) {
		span[0] -= rulingSpread
	}
	if to < Forever && m.sends(source, max(from, to-rulingSpread), to) {
		span[1] += rulingSpread
	}
	return span
}

func (m Manifest) sends(source protocol.SourceID, from, to time.Duration) bool {
	for i, _ := m.search(WindowOf(from)); i < len(m) && StartOf(m[i].Window) < to; i++ {
		if slices.ContainsFunc(m[i].Runs, func(r Run) bool {
			return r.Source == source && r.isMedia() && r.touches(m[i].Window, [2]time.Duration{from, to})
		}) {
			return true
		}
	}
	return false
}

func (s Stream) isMedia() bool { return (s.Track.IsSound() || s.Track.IsPicture()) && !s.Blank() }

func (r *Run) touches(window int, span [2]time.Duration) bool {
	return StartOf(window)+r.From < span[1] && span[0] <= StartOf(window)+r.To
}

func stoppedBy(hearings []hearing, history []Ruled) (spans [][2]time.Duration) {
	slices.SortFunc(hearings, func(a, b hearing) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.Version, a.Version)) })
	var stands Ruled
	for _, h := range hearings {
		switch {
		case h.Version == 0 && stands.Stops && h.Matter == stands.Matter:
			if !slices.Contains(history, stands) && !slices.ContainsFunc(hearings, func(again hearing) bool { return again.Ruled == stands && again.at >= h.at }) {
				spans[len(spans)-1][1], stands.Stops = h.at-rulingSpread, false
			}
			continue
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

// limit is how far into its piece a run is played.
func (m Mutes) limit(window int, r *Run) time.Duration {
	limit, start := PieceSpan, StartOf(window)
	for _, span := range m[r.Source] {
		if r.Track != Caption && !r.Blank() && span[0] <= start+r.To && start+r.To < span[1] {
			limit = min(limit, max(0, span[0]-start))
		}
	}
	return limit
}

// resumption is from how far into its piece a run is played.
func (m Mutes) resumption(window int, r *Run) (from time.Duration) {
	start := StartOf(window)
	for _, span := range m[r.Source] {
		if r.isMedia() && r.touches(window, span) && span[1] <= start+r.To {
			from = max(from, span[1]-start)
		}
	}
	return from
}

// Defied has the windows in which a manifest has a picture or a sound of a source that was stopped.
func (m Mutes) Defied(manifest Manifest) Windows { return manifest.windowsWith(m.forbid) }

func (m Mutes) forbid(window int, r Run) bool {
	return r.isMedia() && slices.ContainsFunc(m[r.Source], func(span [2]time.Duration) bool { return r.touches(window, span) })
}

// played is false for a piece that has nothing but rulings and scenes, which were made while no source was live.
func (s *Summary) played() bool {
	return len(s.Runs) == 0 || slices.ContainsFunc(s.Runs, func(r Run) bool { return r.Track != Ruling && r.Track != Scene || r.isRepeat() && r.Key })
}

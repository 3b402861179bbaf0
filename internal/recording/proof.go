package recording

import (
	"cmp"
	"slices"
	"time"

	"trunkline/protocol"
)

// Erasing makes a mute final. So it needs proof that the mute has not lapsed, and that no missing piece has the note of its end.

// datedWithin is how far a ruling's version may be from when it was made.
const datedWithin = 10 * time.Second

// Ledger is what the cluster's rulings add to the pieces' notes. The zero one adds nothing.
type Ledger struct {
	// Retracted are the captions that have been deleted.
	Retracted []protocol.ItemID
	// History gives the rulings on some matters, oldest first. None is missing after one that it has.
	History func([]Matter) []Ruled
	// Scenes gives the last scene, and those before it that have stood during a recording. Some may be missing.
	Scenes func() []Chosen
	// Start is above the version of each ruling that was made before the recording, and of no other.
	Start uint64
	// Lacks are the stretches for which the copy may not have every recorder's notes.
	Lacks []Gap
	// Missing has the windows among those whose pieces it lacks.
	Missing Windows
	// Overruled are stops that lost to a ruling from beyond a partition, as they could up to release 0e3df26c.
	Overruled []Ruled
	// Lasts is how long a ruling stands at least, unless its meeting ends.
	Lasts time.Duration
	// SparesHosts is the topic from which a note can exempt a source. Hosts are those sources, if the recorders have listed them.
	SparesHosts uint8
	Hosts       []protocol.SourceID
}

// Lacks has the stretches of which another relay may have more.
func (i Info) Lacks() []Gap {
	gaps := i.Missing.Gaps()
	for _, unheard := range i.Unheard {
		gaps = append(gaps, unheard.Gap)
	}
	return gaps
}

func (l *Ledger) historyOf(matters []Matter) []Ruled {
	if l.History == nil {
		return nil
	}
	return l.History(matters)
}

func (l *Ledger) scenes() []Chosen {
	if l.Scenes == nil {
		return nil
	}
	return l.Scenes()
}

// ProvenMutes are those parts of the Mutes that nothing can take back.
func (m Manifest) ProvenMutes(info Info, ledger Ledger) Mutes {
	oldest := info.Started.Add(min(0, m.Windows().End()-ledger.Lasts))
	since := max(uint64(max(0, oldest.UnixMilli())), info.Generation)
	proven := m.mutesBy(ledger, func(source protocol.SourceID, matters []Matter, hearings []hearing) []hearing {
		mayBeHost := info.Missing != nil && (ledger.Hosts == nil || slices.Contains(ledger.Hosts, source))
		hearings = slices.DeleteFunc(hearings, func(h hearing) bool {
			return h.Version != 0 && h.Version < since || slices.Contains(ledger.Overruled, h.Ruled) || mayBeHost && h.Topic == ledger.SparesHosts
		})
		if info.Missing == nil || len(hearings) == 0 {
			return hearings
		}
		history := ledger.historyOf(matters)
		for _, h := range hearings {
			if gaps := info.Missing.Without(Before(h.earliestEnd(info.Started, history, hearings))); gaps != nil && h.Stops {
				hearings = append(hearings, hearing{Ruled{h.Matter, h.Version + 1, false}, StartOf(gaps[0][0])}) // it may have been undone there
			}
		}
		return hearings
	})
	directions := m.directions()
	firsts, airs := firstsOf(directions), m.billings()
	scenes := slices.DeleteFunc(ledger.scenes(), func(s Chosen) bool { return s.Version < since })
	var noted [][2]time.Duration
	if info.Missing == nil { // the notes alone show which scene stood
		noted = [][2]time.Duration{{-Forever, sureUntil(withoutRepeats(directions))}}
	}
	for source, spans := range m.withOffAir(Mutes{}, directions) {
		sure := append(sureScenes(firsts, info, joined(scenes, airs[source])), noted...)
		for _, span := range spans {
			for _, stood := range sure {
				if from, to := max(span[0], stood[0]), min(span[1], stood[1]); from < to {
					proven[source] = append(proven[source], [2]time.Duration{from, to})
				}
			}
		}
	}
	return proven
}

// joined has the scenes that leave a source out. Each lasts until the first after it that may not.
func joined(history []Chosen, airs func(pin []byte) bool) []Chosen {
	off := slices.DeleteFunc(slices.Clone(history), func(s Chosen) bool { return airs(s.Pin) })
	slices.SortFunc(off, func(a, b Chosen) int { return cmp.Compare(a.Version, b.Version) })
	for i := len(off) - 2; i >= 0; i-- {
		if off[i].Until == off[i+1].Version {
			off[i].Until = off[i+1].Until
		}
	}
	return off
}

// sureScenes has the span for which each noted scene, or one that is joined to it, surely stood. Its history has those that cannot have lapsed.
func sureScenes(firsts []Direction, info Info, history []Chosen) (spans [][2]time.Duration) {
	for i, d := range firsts {
		place := slices.IndexFunc(history, func(s Chosen) bool { return s.Version == d.Version })
		if place < 0 {
			continue
		}
		next := Direction{at: Forever}
		until := history[place].Until
		for _, later := range slices.Backward(firsts[i+1:]) {
			if !slices.ContainsFunc(history, func(s Chosen) bool { return s.Version == later.Version && s.Until == until }) {
				next = later
			}
		}
		end := next.at
		if until != 0 {
			scene, replacement := Ruled{Version: d.Version, Stops: true}, Ruled{Version: until}
			earliest := hearing{scene, d.at}.earliestEnd(info.Started, []Ruled{scene, replacement}, []hearing{{Ruled{Version: next.Version}, next.at}})
			if next.Version != until {
				end = min(end, earliest)
			} else if gaps := info.Missing.Without(Before(earliest)); gaps != nil {
				end = min(end, StartOf(gaps[0][0])-rulingSpread)
			}
		}
		spans = append(spans, [2]time.Duration{d.at, end})
	}
	return spans
}

// sureUntil is when a scene may have lapsed, or been lost in a restore: a recorder begins under an older one, or goes back to one, and nobody notes it again.
func sureUntil(directions []Direction) time.Duration {
	var newest uint64
	known := map[uint32]uint64{} // by author
	for i, d := range directions {
		last, seen := known[d.Author]
		if d.Version < newest && (!seen || d.Version < last) && !slices.ContainsFunc(directions[i:], func(again Direction) bool { return again.Version == newest }) {
			return d.at - rulingSpread
		}
		newest, known[d.Author] = max(newest, d.Version), d.Version
	}
	return Forever
}

// earliestEnd is the start of the first piece that could have the note of a stop's end.
func (h hearing) earliestEnd(started time.Time, history []Ruled, hearings []hearing) time.Duration {
	made := func(r Ruled) time.Duration { return time.UnixMilli(int64(r.Version)).Sub(started) }
	place := slices.Index(history, h.Ruled)
	if place < 0 {
		return min(made(h.Ruled), h.at) - StartOf(mergeReach)
	}
	for _, end := range history[place:] {
		if end.Stops {
			continue
		}
		at := made(end) + min(0, h.at-made(h.Ruled))
		for _, heard := range hearings {
			if heard.Ruled == end {
				at = min(at, heard.at)
			}
		}
		return StartOf(WindowOf(at - datedWithin))
	}
	return Forever
}

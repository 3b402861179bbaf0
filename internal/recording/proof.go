package recording

import (
	"slices"
	"time"
)

// Erasing makes a mute final. So it needs proof that the mute has not lapsed, and that no missing piece has the note of its end.

// Ledger is what the cluster's rulings add to that proof.
type Ledger struct {
	// Rulings are the last on each matter.
	Rulings []Ruled
	// Overruled are stops that have lost to a ruling from beyond a cut, and so never held there.
	Overruled []Ruled
	// Lasts is how long a ruling stands at least, unless its meeting ends.
	Lasts time.Duration
	// SparesHosts is the topic from which a note can exempt a source.
	SparesHosts uint8
}

// ProvenMutes are those parts of the Mutes that nothing can take back.
func (m Manifest) ProvenMutes(info Info, ledger Ledger) Mutes {
	oldest := info.Started.Add(min(0, m.Windows().End()-ledger.Lasts))
	since := max(uint64(max(0, oldest.UnixMilli())), info.Generation)
	return m.mutesBy(func(matters []Matter, hearings []hearing) []hearing {
		hearings = slices.DeleteFunc(hearings, func(h hearing) bool {
			return h.Version != 0 && h.Version < since || slices.Contains(ledger.Overruled, h.Ruled) || info.Missing != nil && h.Topic == ledger.SparesHosts
		})
		var last uint64
		for _, r := range ledger.Rulings {
			if slices.Contains(matters, r.Matter) {
				last = max(last, r.Version)
			}
		}
		for _, h := range hearings {
			made := time.UnixMilli(int64(h.Version)).Sub(info.Started)
			if gaps := info.Missing.Without(Before(min(made, h.at) - StartOf(mergeReach))); gaps != nil && h.Stops && h.Version != last {
				hearings = append(hearings, hearing{Ruled{h.Matter, h.Version + 1, false}, StartOf(gaps[0][0])}) // it may have been undone there
			}
		}
		return hearings
	})
}

package attendance

import (
	"math"
	"slices"

	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
)

// A listener that is told of more hands than it can list gives the other relays a cutoff: the date of the last hand that it
// wants. Each then names only its hands up to that date and the next one, which lets the cutoff move on as hands are lowered.

// wantedHands leaves slack for those that are lowered, or are one person's.
const wantedHands = MaxPresent + MaxHands

const noCutoff = math.MaxUint64

// listener is a relay with a host.
type listener struct {
	cutoff uint64
	until  mono.Time // of the cutoff
	named  []entry   // in the last statement to it
	sends  int       // of that, still to make
}

func (l *listener) cutoffAt(now mono.Time) uint64 {
	if now >= l.until {
		return noCutoff
	}
	return l.cutoff
}

// cutoff is the date of the last wanted hand among the other relays'.
func (m *meeting) cutoff() uint64 {
	var dates []uint64
	for _, r := range m.reports.All() {
		for i := range r.entries {
			if e := &r.entries[i]; e.Raised {
				dates = append(dates, e.RaisedAt)
			}
		}
	}
	if len(dates) <= wantedHands {
		return noCutoff
	}
	slices.Sort(dates)
	return dates[wantedHands-1]
}

func cutoffPacket(meeting string, cutoff uint64) []byte {
	return tagged.Writer(nil).Text(tagMeeting, meeting).Uint(tagCutoff, cutoff)
}

// isBeyond is never true of somebody on stage, whose other entries may be merged with it.
func (e *entry) isBeyond(cutoff uint64) bool { return e.RaisedAt > cutoff && !e.Role.MaySend() }

// upTo leaves out the hands beyond a cutoff, but for the first.
func (s statement) upTo(cutoff uint64) statement {
	beyond := 0
	s.entries = slices.DeleteFunc(slices.Clone(s.entries), func(e entry) bool {
		if !e.isBeyond(cutoff) {
			return false
		}
		beyond++
		return beyond > 1
	})
	return s
}

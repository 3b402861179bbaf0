package link

import (
	"time"

	"trunkline/internal/sys/mono"
)

// The estimator checks before it believes in a limit, since it sheds by it. Routes can act on less, since a needless detour
// costs only delay. A trunk is flooded when it loses floodShare of floodBatch media packets or more, in too many runs for
// that to be bursts. Twice its usual loss counts towards neither.
const (
	floodBatch            = 40
	floodShare, floodRuns = 0.2, 3.3
	floodSpan             = 200 * time.Millisecond
)

type flood struct {
	packets, lost, runs float64 // of this batch
	losing              bool
	until               mono.Time
}

// noteFate takes the first report on a media packet.
func (l *Link) noteFate(now mono.Time, lost bool) {
	f := &l.flood
	if lost {
		f.lost++
		if !f.losing {
			f.runs++
		}
	}
	f.packets, f.losing = f.packets+1, lost
	if f.packets < floodBatch {
		return
	}
	if usual := 2 * l.guard.loss * f.packets; f.lost-usual >= floodShare*f.packets {
		if f.runs-usual < floodRuns {
			return // the batch goes on
		}
		f.until, l.budgetNew = now.Add(floodSpan), true
	}
	f.packets, f.lost, f.runs = 0, 0, 0
}

// Flooded reports whether a trunk has just lost much of its media, whatever its estimate says.
func (l *Link) Flooded() bool { return l.heard < l.flood.until }

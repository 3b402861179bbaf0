package link

import (
	"time"

	"trunkline/internal/sys/mono"
)

// The estimator checks before it believes in a limit, since it sheds by it. Routes can act on less, since a needless detour
// costs only delay. A trunk is flooded when it loses floodShare more than usual of floodBatch media packets or more, in too many
// runs for that to be a burst.
const (
	floodBatch, floodRuns = 40, 4
	floodShare            = 0.2
	floodSpan             = 200 * time.Millisecond
)

type flood struct {
	packets, lost, runs int // of this batch
	losing              bool
	until               mono.Time
}

// noteFate takes the first report on a media packet.
func (l *Link) noteFate(now mono.Time, lost bool) {
	f := &l.flood
	if lost {
		if f.lost++; !f.losing {
			f.runs++
		}
	}
	if f.packets, f.losing = f.packets+1, lost; f.packets < floodBatch {
		return
	}
	if float64(f.lost)/float64(f.packets) >= floodShare+2*l.guard.loss {
		if f.runs < floodRuns {
			return
		}
		f.until, l.budgetNew = now.Add(floodSpan), true
	}
	f.packets, f.lost, f.runs = 0, 0, 0
}

// Flooded reports whether a trunk has just lost much of its media, whatever its estimate says.
func (l *Link) Flooded() bool { return l.heard < l.flood.until }

package link

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// The estimator checks before it believes in a limit, since it sheds by it. Routes can act on less, since a needless detour
// costs only delay. A trunk is flooded when it loses floodShare more than usual of floodBatch media packets, in too many
// runs for that to be a burst. It then counts as having room for what got through.
const (
	floodBatch, floodRuns = 40, 4
	floodShare            = 0.2
	floodSpan             = 300 * time.Millisecond
)

type flood struct {
	packets, lost, runs int // of this batch
	losing              bool
	until               mono.Time
	through             units.Rate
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
	if share := float64(f.lost) / floodBatch; f.runs >= floodRuns && share >= floodShare+2*l.guard.loss && now >= f.until {
		f.until, f.through, l.budgetNew = now.Add(floodSpan), l.estimator.SendRate(now).Times(1-share), true
	}
	f.packets, f.lost, f.runs = 0, 0, 0
}

// Flooded reports whether a trunk has just lost much of its media, whatever its estimate says.
func (l *Link) Flooded() bool { return l.heard < l.flood.until }

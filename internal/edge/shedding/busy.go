package shedding

import "time"

const (
	// A relay is busy once a loop works, or waits for a core, for busyShare of the time. Saving sends can halve that,
	// so it has room again only under roomyShare. journal/delay-only-when-busy.md has the measurements.
	busyShare, roomyShare = 0.25, 0.1
	// Waits count up to mostWaits times the work. A relay with little work has little to save.
	mostWaits = 2
)

// pressure follows how much of the time the busiest loop is awake.
type pressure struct {
	awake float64 // a mean over about needSpan
	busy  bool
}

func (p *pressure) follow(length time.Duration, sample Sample) {
	p.awake += min(length, longStop).Seconds() / needSpan.Seconds() * (min(sample.Awake, (1+mostWaits)*sample.Working) - p.awake)
	p.busy = p.awake > busyShare || p.busy && p.awake > roomyShare
}

// Busy reports whether CPU is worth more than a little delay and padding. A relay that is not sends each frame at once.
func (g *Governor) Busy() bool { return g.pressure.busy || g.Capped() }

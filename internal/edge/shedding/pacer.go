package shedding

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// A pacer saves up pacerDepth of its pace and owes no more than a period.
	pacerDepth = 25 * time.Millisecond
	// A rest is long enough to be worth a wake, and short enough for links and heartbeats.
	leastRest = 8 * time.Millisecond
	mostRest  = 64 * time.Millisecond
)

// pacer spreads a process's work over time.
type pacer struct {
	cores  float64
	credit time.Duration // of time at that pace
	last   reading
}

// charge accounts for the work up to a reading.
func (p *pacer) charge(r reading) {
	if p.cores > 0 {
		p.credit += r.at.Sub(p.last.at) - time.Duration(float64(r.used-p.last.used)/p.cores)
		p.credit = min(max(p.credit, -period), pacerDepth)
	}
	p.last = r
}

func (p *pacer) restUntil() mono.Time {
	if p.cores == 0 || p.credit >= 0 {
		return 0
	}
	return p.last.at.Add(min(leastRest-p.credit, mostRest))
}

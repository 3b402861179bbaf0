package shard

import (
	"time"

	"trunkline/internal/mono"
)

const (
	// A loop is pressed when it is this busy, or its wakes come this late on average, and for pressedFor afterwards.
	pressedLoad     = 0.6
	pressedLateness = 400 * time.Microsecond
	pressedFor      = 10 * time.Second
	// The average is over some latenessWakes wakes, and no one of them counts for more than mostLateness.
	latenessWakes = 128
	mostLateness  = 10 * pressedLateness
)

// pressure tells whether a loop is short of CPU, through its own work or through the machine's.
type pressure struct {
	lateness time.Duration
	until    mono.Time
}

// woke takes how long after its deadline the loop got to run.
func (p *pressure) woke(late time.Duration) {
	p.lateness += (min(late, mostLateness) - p.lateness) / latenessWakes
}

func (p *pressure) pressed(now mono.Time, load float64) bool {
	if load > pressedLoad || p.lateness > pressedLateness {
		p.until = now.Add(pressedFor)
	}
	return now < p.until
}

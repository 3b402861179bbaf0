// Package pressure tells a loop when it is short of CPU, so that it can do its work in fewer, larger turns.
package pressure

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

// Gauge watches one loop, which may be short of CPU through its own work or through the machine's.
type Gauge struct {
	lateness time.Duration
	until    mono.Time
}

// Woke takes the end of a wait. Only one that reached its deadline says how soon the loop gets to run.
func (g *Gauge) Woke(now, deadline mono.Time) {
	if now < deadline {
		return
	}
	if g.lateness += (min(now.Sub(deadline), mostLateness) - g.lateness) / latenessWakes; g.lateness > pressedLateness {
		g.until = now.Add(pressedFor)
	}
}

// Worked takes the share of the recent time in which the loop was not waiting.
func (g *Gauge) Worked(now mono.Time, load float64) {
	if load > pressedLoad {
		g.until = now.Add(pressedFor)
	}
}

// Pressed reports whether the loop has lately been short of CPU.
func (g *Gauge) Pressed(now mono.Time) bool { return now < g.until }

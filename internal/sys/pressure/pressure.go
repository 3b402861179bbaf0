// Package pressure tells a loop when it is short of CPU, so that it can do its work in fewer, larger turns.
package pressure

import (
	"time"

	"trunkline/internal/sys/mono"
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

// A relay with little to do spends most of its CPU on waking. Where hundreds share a machine, that
// starves them all. So a process that uses less than lightCores, and whose wakes come starvedLateness
// late, has its loops wake together, once in each Beat.
const (
	Beat            = 16 * time.Millisecond
	lightCores      = 0.1
	starvedLateness = time.Millisecond
	measureEvery    = 500 * time.Millisecond
	// A burst of work leaves it light for lightFor. Off the beat, its wakes alone could keep it from being so again.
	lightFor = 3 * time.Second
)

// Gauge watches one loop, which may be short of CPU through its own work or through the machine's.
type Gauge struct {
	lateness time.Duration
	until    mono.Time

	starved    bool // its wakes have been late by starvedLateness since it was last not pressed
	lightUntil mono.Time
	used       time.Duration // by the process
	measuredAt mono.Time
}

// Woke takes the end of a wait. Only one that reached its deadline says how soon the loop gets to run.
func (g *Gauge) Woke(now, deadline mono.Time) {
	if now < deadline {
		return
	}
	if g.lateness += (min(now.Sub(deadline), mostLateness) - g.lateness) / latenessWakes; g.lateness > pressedLateness {
		g.starved = g.starved && g.Pressed(now) || g.lateness > starvedLateness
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

// OnBeat reports whether the loop is to wake only at multiples of Beat. used reads the process's CPU time.
func (g *Gauge) OnBeat(now mono.Time, used func() time.Duration) bool {
	if span := now.Sub(g.measuredAt); span >= measureEvery {
		total := used()
		if (total - g.used).Seconds() < lightCores*span.Seconds() {
			g.lightUntil = now.Add(lightFor)
		}
		g.used, g.measuredAt = total, now
	}
	return now < g.lightUntil && g.starved && g.Pressed(now)
}

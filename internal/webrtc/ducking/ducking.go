// Package ducking quietens the floor while an interpreter speaks.
package ducking

import (
	"time"

	"trunkline/protocol"
)

// The floor's gain falls and rises over these times. With protocol.FloorReturnsAfter, that is within a recording's piece.
const fall, rise = 100 * time.Millisecond, 400 * time.Millisecond

// Ducker follows one interpreters' channel, a sample at a time.
type Ducker struct {
	hold, held int // in samples
	down, up   float32
	gain       float32
}

// New takes the samples of a second, in all channels together.
func New(rate int) *Ducker {
	samples := func(span time.Duration) float64 { return span.Seconds() * float64(rate) }
	const depth = 1 - protocol.FloorGain
	return &Ducker{hold: int(samples(protocol.FloorReturnsAfter)), down: float32(depth / samples(fall)), up: float32(depth / samples(rise)), gain: 1}
}

// Next gives the floor's gain for the next sample.
func (d *Ducker) Next(interpreterSpeaks bool) float32 {
	if interpreterSpeaks {
		d.held = d.hold
	}
	if d.held > 0 {
		d.held, d.gain = d.held-1, max(protocol.FloorGain, d.gain-d.down)
	} else {
		d.gain = min(1, d.gain+d.up)
	}
	return d.gain
}

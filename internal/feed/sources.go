package feed

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/protocol"
)

// What a source's home and its viewers' homes both go by.
const (
	// QuietAfter is longer than the gap between frames of any camera. After so long a silence, no next packet will soon reveal a loss.
	QuietAfter = 300 * time.Millisecond
	// RestsAfter is the silence, on all its layers, after which a source may be resting.
	RestsAfter = time.Second
	// LargeFrame is the size of a slide's keyframe, which its stream's mean rate does not show.
	LargeFrame = 64 << 10
	// Hangover is the longest pause that a spell of sound lasts through.
	Hangover = 600 * time.Millisecond
)

// MayRest reports whether the source may send nothing for long, and make no keyframe when asked.
func (s *Source) MayRest() bool { return s.Kind == media.Screen || s.Encoder }

// LiveLayers returns the layers that have a rate.
func LiveLayers(rates [protocol.LayerCount]units.Rate) (live media.LayerSet) {
	for layer, rate := range rates {
		if rate > 0 {
			live |= 1 << layer
		}
	}
	return live
}

// Studio is a feed's place among those of its participant.
type Studio struct {
	// Rank is lowest for the first.
	Rank uint64
	// Yields says that it has stalled, or stands by for another.
	Yields bool
}

package edge

import (
	"cmp"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A picture can be amiss for seconds in steps that are each too short for a notice. These add them up.

// wholeFor is how long a stream must play on after a break to be whole again.
const wholeFor = 700 * time.Millisecond

// breaks is a run of jumps to a keyframe, over frames that never came or came too late.
type breaks struct {
	since       mono.Time // the last frame before them
	first, last mono.Time
}

func (s *slot) noteBreak(now mono.Time) {
	if s.breaks.last == 0 || s.sentAt.Sub(s.breaks.last) >= wholeFor {
		s.breaks.since, s.breaks.first = cmp.Or(s.frameAt, now), now
	}
	s.breaks.last = now
}

// keepsBreaking reports whether the slot has gone from break to break, or stood again after one, for as long as a stall takes to be told.
func (s *slot) keepsBreaking(now mono.Time) bool {
	b := s.breaks
	again := b.last > b.first || now.Sub(s.sentAt) >= wholeFor
	return b.last != 0 && again && now.Sub(b.since) > stalledAfter && s.sentAt.Sub(b.last) < wholeFor
}

func (s *slot) playsDue() bool { return s.playing != noLayer && s.playing >= s.due() }

func (s *slot) noteLack(now mono.Time) {
	if s.told.reason != "" && s.told.reason != protocol.SourceStalled {
		s.lackAt = 0
	} else if s.lackAt == 0 {
		s.lackAt = now
	}
}

// lacking is how long the slot has had no whole run of the layer that is due, for no reason that it was told.
// No change of target or incarnation starts that again.
func (s *slot) lacking(now mono.Time) time.Duration { return now.Sub(cmp.Or(s.lackAt, now)) }

// triesAgain reports whether the notice of a lower layer stands, since the layer that is due has started before and has not lasted.
// A pause of wholeFor with no fall to the base layer is that of a source at rest.
func (s *slot) triesAgain(now mono.Time) bool {
	return s.tries > 1 && s.playsDue() && s.told.reason == protocol.SourceStalled && s.told.layer < s.playing && now.Sub(s.frameAt) < wholeFor
}

// untoldLack is since when the slot has played below the layer that is due with no notice, or zero.
func (s *slot) untoldLack() mono.Time {
	if s.playing < s.due() && s.told.reason == "" {
		return s.lackAt
	}
	return 0
}

// untoldLacks returns the earliest of those for each layer asked for.
func (c *Client) untoldLacks() (since [protocol.LayerCount]mono.Time) {
	for _, s := range c.showing {
		if at := s.untoldLack(); at != 0 {
			since[s.asked] = min(cmp.Or(since[s.asked], mono.Never), at)
		}
	}
	return since
}

// inheritLack lets that wait run on in a slot whose source or layer is new, since speakers can change sooner than it ends.
func (s *slot) inheritLack(at mono.Time) {
	if at != 0 {
		s.lackAt = min(cmp.Or(s.lackAt, mono.Never), at)
	}
}

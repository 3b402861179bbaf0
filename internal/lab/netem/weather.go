package netem

import (
	"math"
	"time"

	"trunkline/internal/sys/mono"
)

// spell is a recurring stretch of time: an outage, or a stall.
type spell struct{ from, to mono.Time }

// covers moves on to the first spell that ends after now, and reports whether that has begun.
func (s *spell) covers(now mono.Time, gap, length func() time.Duration) bool {
	if s.to == 0 {
		s.to = now
	}
	for s.to <= now {
		s.from = s.to.Add(gap())
		s.to = s.from.Add(length()) + 1
	}
	return s.from <= now
}

func (l *Link) exponential(mean float64) time.Duration {
	return time.Duration(-mean * math.Log(1-l.draw()))
}

// inOutage reports whether a packet that leaves at now falls into one. They cover the shape's Loss of the time.
func (l *Link) inOutage(now mono.Time) bool {
	length, share := float64(l.shape.Outage), l.shape.Loss
	return l.outage.covers(now, func() time.Duration { return l.exponential(length * (1 - share) / share) },
		func() time.Duration { return l.exponential(length) })
}

// afterStall is when a packet that is due at an instant arrives.
func (l *Link) afterStall(at mono.Time) mono.Time {
	if l.shape.Stall > 0 && l.shape.StallEvery > 0 && l.stall.covers(at,
		func() time.Duration { return l.exponential(float64(l.shape.StallEvery)) },
		func() time.Duration { return time.Duration(l.draw() * float64(l.shape.Stall)) }) {
		return l.stall.to
	}
	return at
}

package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// SendRate is what was sent in the last historyBehind, or in as much of that as the longest history
// holds. It walks the history, so it is for inspection.
func (e *Estimator) SendRate(now mono.Time) units.Rate {
	h, bytes, span := &e.history, 0, historyBehind
	age := func(index int64) micros { return microsOf(time.Duration(now)) - h.at(index).sent }
	if h.next-h.oldest == maxHistory {
		span = max(millisecond, min(span, age(h.oldest)))
	}
	for index := h.next - 1; index >= h.oldest && age(index) < span; index-- {
		bytes += int(h.at(index).bytes)
	}
	return units.RateOf(bytes, span.duration())
}

// Limit is Keep, or zero for a link that has shown no limit.
func (b Budget) Limit() units.Rate {
	if b.Keep >= units.Unlimited {
		return 0
	}
	return b.Keep
}

// Unreported is how long ago the first packet left that is beyond all reported arrivals, or zero.
func (e *Estimator) Unreported(now mono.Time) time.Duration {
	h := &e.history
	if h.newest < h.oldest || h.newest+1 == h.next {
		return 0
	}
	return (microsOf(time.Duration(now)) - h.at(h.newest+1).sent).duration()
}

package congestion

import (
	"time"

	"trunkline/internal/mono"
	"trunkline/internal/units"
)

// SendRate is what was sent in the time that the history is sure to cover. It walks that history,
// so it is for inspection.
func (e *Estimator) SendRate(now mono.Time) units.Rate {
	h, bytes := &e.history, 0
	for index := h.next - 1; index >= h.oldest && microsOf(time.Duration(now))-h.at(index).sent < historyBehind; index-- {
		bytes += int(h.at(index).bytes)
	}
	return units.RateOf(bytes, historyBehind.duration())
}

// Limit is Keep, or zero for a link that has shown no limit.
func (b Budget) Limit() units.Rate {
	if b.Keep >= units.Unlimited {
		return 0
	}
	return b.Keep
}

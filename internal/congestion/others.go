package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// leastWait is the shortest wait that is taken for others' traffic. It counts for othersMemory.
	leastWait    = 6 * millisecond
	othersMemory = time.Second
	// Behind more than mostAhead packets of ours, any wait is taken for our own. That bounds the work that a report can cause.
	mostAhead = 1024
)

// others is the longest delay of late that a whole report had, less what our own packets explain.
// It is kept as a delay, since the line may be seen empty only afterwards.
type others struct {
	delay  micros
	packet int64
	at     mono.Time
}

// noteOthers takes the fastest packet of a report. Behind a queue of ours, a small error in the rate would pass for a wait.
func (e *Estimator) noteOthers(now mono.Time, index int64) {
	h, rate := &e.history, e.spacing.lineRate()
	if rate == 0 || index < h.oldest || e.queue.drain > 0 {
		return
	}
	own := h.ownWait(index, rate.Times(apart), true)
	if delay := h.at(index).delay() - own; own < leastQueue && (now.Sub(e.others.at) > othersMemory || delay-e.others.delay >= 0) {
		e.others = others{delay, index, now}
	}
}

// othersQueued reports whether a whole report has lately waited for others, and pairs have since shown that the line is no thinner.
func (e *Estimator) othersQueued() bool {
	o := &e.others
	return e.state != ruledOut && e.updated.Sub(o.at) <= othersMemory && e.spacing.confirmed >= o.packet && o.delay-e.baseline.delay >= leastWait+2*e.delayNoise()+e.skew
}

// ownWait is how long a line of a rate takes over a packet and those of ours ahead of it.
// Those that were lost have used it too, unless they overflowed.
func (h *history) ownWait(index int64, rate units.Rate, withLost bool) (own micros) {
	last := h.at(index)
	for i, bytes := index, 0; i >= h.oldest && last.sent-h.at(i).sent < windowSpan; i-- {
		if index-i > mostAhead {
			return historyAge
		}
		if packet := h.at(i); packet.fate != lost || withLost {
			bytes += int(packet.bytes)
			own = max(own, microsOf(rate.Time(bytes))-(last.sent-packet.sent))
		}
	}
	return own
}

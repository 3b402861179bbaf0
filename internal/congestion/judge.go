package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// keepingUp is the most, of what was delivered, that may have been sent into a link that is not losing ground.
const keepingUp = 1.05

// judge looks for a bottleneck in the newest window.
func (e *Estimator) judge(now mono.Time) {
	start, ok := e.history.windowStart(e.raisedAt)
	if !ok {
		return
	}
	w := e.history.measure(start, situation{e.baseline.delay, e.settledRate(), e.calmLoss, e.survey.wary})
	e.crowd.observeWindow(now, &w)
	switch {
	case w.saturated():
		capacity := w.busyRate()
		if w.offered.rate() < capacity.Times(keepingUp) { // the link has kept up, so it may have been idle at times
			capacity = max(capacity, e.capacity)
		}
		e.onStandingQueue(now, capacity, w.lossShare() < heavyLoss)
	case w.longerRoute():
		e.baseline.reset(now, sample{e.baseline.delay + w.queue, e.baseline.bytes})
	default:
		e.judgeSpacing(now, start, &w)
	}
}

// judgeSpacing looks for a bottleneck whose queue has not stood for a window.
func (e *Estimator) judgeSpacing(now mono.Time, start int64, w *window) {
	// A window from both sides of a change holds packets that were sent at two rates.
	mixed := start < e.changedAt && e.changedAt <= e.history.newest
	if capacity, ok := w.spacedOut(); ok && !mixed && capacity < max(e.capacity, w.pacing).Times(leastFall) {
		e.lower(now, capacity)
	} else if capacity, ok := e.history.ramp(e.changedAt, w.pacing); ok && e.holds < deepQueue {
		e.lower(now, capacity)
	} else if rate, ok := w.seemsThin(); ok && !mixed && rate < w.pacing.Times(badNews) {
		e.doubt(now, rate, 0)
	}
}

// onStandingQueue lowers the estimate, and starts to drain the queue. Only if the queue has room are
// the packets in flight taken to have joined it.
func (e *Estimator) onStandingQueue(now mono.Time, capacity units.Rate, hasRoom bool) {
	e.lower(now, capacity)
	e.bucket = bucket{}
	queue := e.queueAhead(now)
	if !hasRoom {
		queue = min(queue, e.history.at(e.history.newest).delay()-e.baseline.delay)
	}
	e.drain = min(max(e.drain, minDrain, float64(queue)/float64(drainTime)), maxDrain)
	if !e.mayBeCrowded() {
		e.prober.restart(now.Add(min(queue, drainTime).duration()))
	}
}

// lower takes a measured capacity. It may be above the last one, if that was measured badly.
func (e *Estimator) lower(now mono.Time, capacity units.Rate) {
	newest := e.history.at(e.history.newest)
	e.holds = max(e.holds, newest.delay()-e.baseline.delay)
	e.baseline.renew(now, newest.delay()-e.baseline.delay, sample{newest.delay(), newest.bytes})
	e.capacity, e.changedAt, e.loss = max(capacity, minCapacity), e.history.next, e.calmLoss
	e.endCheck()
	e.losses.restart(&e.history)
	e.drag.restart()
	e.survey.holding, e.survey.next, e.check.gap = false, 0, 0
	if e.bucket.known() {
		e.bucket.rate = e.capacity
	}
	if !e.mayBeCrowded() || e.prober.startAt == 0 && e.prober.soonAt == 0 {
		e.prober.restart(now)
	}
}

// queueAhead is how long a packet sent now would wait, if none of those in flight was dropped.
func (e *Estimator) queueAhead(now mono.Time) micros {
	h := &e.history
	if h.newest < h.oldest {
		return 0
	}
	newest := h.at(h.newest)
	emptyAt := newest.arrival - e.baseline.delay // on our clock
	for i := h.newest + 1; i < h.next; i++ {
		packet := h.at(i)
		if packet.sent-emptyAt > 0 {
			emptyAt = packet.sent
		}
		emptyAt += microsOf(e.capacity.Time(int(packet.bytes)))
	}
	return emptyAt - microsOf(time.Duration(now))
}

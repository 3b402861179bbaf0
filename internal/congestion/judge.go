package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// judge looks for a bottleneck in the newest window.
func (e *Estimator) judge(now mono.Time) {
	known := situation{e.baseline.delay, e.settledRate(), e.demand.Used, e.calmLoss, e.survey.wary}
	if start, ok := e.history.surgeStart(e.raisedAt); ok {
		if w := e.history.measure(start, known); w.busyRate() < known.pacing/2 {
			e.onStandingQueue(now, w.busyRate(), false)
			return
		}
	}
	if rate, ok := e.history.collapse(max(e.raisedAt, e.changedAt)); ok && rate < known.pacing/2 {
		e.lower(now, rate)
		return
	}
	start, ok := e.history.windowStart(e.raisedAt)
	if !ok {
		return
	}
	w := e.history.measure(start, known)
	switch {
	case w.saturated():
		e.onStandingQueue(now, w.busyRate(), w.lossShare() < heavyLoss)
	case w.longerRoute():
		e.baseline.reset(now, sample{e.baseline.delay + w.queue, e.baseline.bytes})
	default:
		e.judgeLosses(now, start, &w)
	}
}

// judgeLosses looks for a queue that is too shallow to stand, and then for fainter signs.
func (e *Estimator) judgeLosses(now mono.Time, start int64, w *window) {
	tailDrop, heavy := e.tailDrop.weigh(&e.history, start, now), w.lossShare() >= heavyLoss
	// A window from both sides of a change holds old losses and a new, lower rate.
	spans := func(change int64) bool {
		return start < change && change <= e.history.newest && (!heavy || e.history.lossSince(change) < heavyLoss)
	}
	mixed := spans(e.changedAt) || spans(e.fellAt)
	capacity, overflowed := w.overflowed(tailDrop)
	if overflowed && heavy {
		capacity = min(capacity, e.latestRate(w.situation))
	}
	if overflowed && !mixed && capacity < max(e.capacity, w.pacing).Times(leastFall) {
		e.lower(now, capacity)
		e.prober.spreadNext = w.queue < shallowQueue
	} else if capacity, ok := e.history.ramp(e.changedAt, w.pacing); ok {
		e.lower(now, capacity)
	} else if !mixed {
		e.judgeFaintSigns(now, start, w)
	}
}

func (e *Estimator) judgeFaintSigns(now mono.Time, start int64, w *window) {
	rate, ok := w.seemsThin()
	if !ok && w.wary && w.lost >= cutLosses {
		rate, ok = e.history.flood(start)
	}
	if ok && rate < w.pacing.Times(badNews) {
		e.doubt(now, rate, 0)
	}
}

// latestRate is the capacity by the newest part of a window, if the link overflowed all through that, or
// else units.Unlimited. The rest may be from before the capacity fell.
func (e *Estimator) latestRate(known situation) units.Rate {
	start, ok := e.history.stretchStart(e.raisedAt, windowSpan/3, manyPairs)
	if !ok {
		return units.Unlimited
	}
	w := e.history.measure(start, known)
	if w.lossShare() < heavyLoss || w.lossRuns < 2*fewLosses || w.train.count < fewPairs {
		return units.Unlimited
	}
	return max(w.trainRate().Times(shallowMargin), w.delivered.rate())
}

// onStandingQueue lowers the estimate, and starts to drain the queue. Only if the queue has room are
// the packets in flight taken to have joined it.
func (e *Estimator) onStandingQueue(now mono.Time, capacity units.Rate, hasRoom bool) {
	e.lower(now, capacity)
	queue := e.queueAhead(now)
	if !hasRoom {
		queue = min(queue, e.history.at(e.history.newest).delay()-e.baseline.delay)
	}
	e.drain = min(max(e.drain, minDrain, float64(queue)/float64(drainTime)), maxDrain)
	e.prober.restart(now.Add(min(queue, drainTime).duration()))
}

// lower takes a measured capacity. It may be above the last one, if that was measured badly.
func (e *Estimator) lower(now mono.Time, capacity units.Rate) {
	newest := e.history.at(e.history.newest)
	if capacity < e.settledRate().Times(badNews) {
		e.fellAt = e.history.next
	}
	e.holds = max(e.holds, newest.delay()-e.baseline.delay)
	e.baseline.renew(now, newest.delay()-e.baseline.delay, sample{newest.delay(), newest.bytes})
	e.capacity, e.changedAt, e.loss = max(capacity, minCapacity), e.history.next, e.calmLoss
	e.tailDrop.spend()
	e.drag.restart()
	e.survey.next, e.survey.holding, e.check = 0, false, check{at: e.check.at}
	e.prober.restart(now)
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

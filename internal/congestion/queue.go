package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// When every packet of a window has waited, there is a queue or a longer route. Jitter and pauses delay many
// packets, but not all. The queue is ours if the link was busy with our packets: it then delivers at its capacity.
// If it had time to spare, the wait is cross traffic's when it has climbed or overflows, and else a longer route's.
const (
	standingQueue = 20 * millisecond
	// A queue of ours is emptied within about drainTime, by leaving a share of the link free.
	drainTime = 1200 * millisecond
	minDrain  = 1 - keepShare
	maxDrain  = 0.8
	// maxPacingDrain is the most by which the pacer slows down for it.
	maxPacingDrain = 0.1
)

// queue is one of ours that is being emptied.
type queue struct {
	drain float64    // share of the capacity that is left free; zero when there is no such queue
	wait  micros     // the latest that was seen
	found units.Rate // the capacity when it first stood
}

// onQueue takes whether all packets of a report have waited.
func (e *estimator) onQueue(now mono.Time, queued bool) {
	q := &e.queue
	if q.drain > 0 && e.queueAhead(now) < shallowQueue {
		q.drain = 0
	}
	if !queued {
		return
	}
	w := e.history.window()
	wait := w.least.delay - e.baseline.delay
	if !w.whole || w.stalled() || wait < standingQueue+e.jitter.mean {
		return
	}
	rate := w.busyRate(e.loss.usual + leastExcuse)
	switch {
	case q.drain > 0 && e.download.climb.climbed() && rate < q.found.Times(apart*apart):
		// The less we send the less we get, so another takes what we leave.
		e.capacity = q.found
		e.yield(now)
	case e.ownsQueue(&w, rate):
		if wait >= standingQueue+microsOf(rate.Time(int(w.least.bytes))) {
			e.drainQueue(now, &w, rate)
		}
	case e.download.climb.climbed() || w.overflows() && e.hasSpare(&w, rate) && (!e.vital || e.capacity != 0):
		e.yield(now)
	case q.drain == 0 && !e.download.sure:
		e.baseline.reset(now, w.least)
		e.download.floor.reset(now, w.least)
	}
}

// ownsQueue reports whether a link that delivered a rate had no time to spare. Packets that left together
// show what it can do. Without any, it must have fallen behind or dropped much.
func (e *estimator) ownsQueue(w *window, rate units.Rate) bool {
	switch pairs := w.together; {
	case e.queue.drain > 0 && rate > e.queue.found.Times(apart): // it is as busy as when the queue was found
		return true
	case e.hasSpare(w, rate), e.download.sure && (!w.overflows() || pairs.count < fewPairs): // base layers are shed only for sure signs
		return false
	case e.capacity != 0 && rate > e.capacity.Times(apart):
		return true
	case pairs.count >= fewPairs:
		return rate > pairs.rate().Times(apart*apart)
	}
	return w.stretch > shallowQueue+2*e.jitter.mean || w.overflows()
}

// hasSpare reports whether packets that left together surely crossed much faster than the link delivered.
func (m *meter) hasSpare(w *window, rate units.Rate) bool {
	return rateOf(w.together.bytes, w.together.time+int64(m.jitter.mean+m.jitter.noise())) > 2*rate
}

// drainQueue lowers the estimate to the rate of a link that is busy, and leaves room for its queue to empty.
func (e *estimator) drainQueue(now mono.Time, w *window, rate units.Rate) {
	q := &e.queue
	keptUp := w.offered.rate() < rate
	// The end of a pause squeezes a window together, far more than a queue that empties does.
	rate = min(rate, rateOf(w.offered.bytes, w.offered.time+int64(max(w.stretch, -standingQueue))))
	if keptUp { // so it may have been idle at times
		rate = max(rate, e.capacity)
	}
	q.wait = e.history.at(e.history.newest).delay() - e.baseline.delay
	if q.drain == 0 {
		q.found = rate
	}
	e.setCapacity(now, rate)
	e.holds, e.bucket = max(e.holds, q.wait), bucket{}
	ahead := e.queueAhead(now)
	q.drain = min(max(q.drain, minDrain, float64(ahead)/float64(drainTime)), maxDrain)
	e.prober = prober{dueAt: now.Add(min(ahead, drainTime).duration() + leastProbeGap)}
}

// baseDrain is the share of the capacity that base layers leave free too. One that is shed comes back only
// with a keyframe, which fills the queue again. So while they all fit, they give way only to a wait that has been seen, and slowly.
func (e *estimator) baseDrain() float64 {
	if e.demand.ShedBase {
		return e.queue.drain
	}
	return min(e.queue.drain, float64(max(0, e.queue.wait))/float64(2*drainTime))
}

// queueAhead is how long a packet sent now would wait, if none of those in flight was dropped.
func (e *estimator) queueAhead(now mono.Time) micros {
	h := &e.history
	if h.newest < h.oldest || e.capacity == 0 {
		return 0
	}
	emptyAt := h.at(h.newest).arrival - e.baseline.delay // on our clock
	for i := h.newest + 1; i < h.next; i++ {
		packet := h.at(i)
		if packet.sent-emptyAt > 0 {
			emptyAt = packet.sent
		}
		emptyAt += microsOf(e.capacity.Time(int(packet.bytes)))
	}
	return emptyAt - microsOf(time.Duration(now))
}

// Package congestion decides what a trunk or an access link carries. An estimator finds the link's
// capacity, [Allocate] fits layers into it, and a [Pacer] keeps the queue on this side of the link.
//
// A link is unconstrained until it shows a limit. The estimate is always a rate that the link has carried.
// One meter turns feedback into rates, delays and losses (meter.go). Every link reads four signs from it:
//
//   - Slow packets (delay.go) and more loss than usual (loss.go) raise a doubt, which trains of padding settle (search.go).
//   - A queue of our own that stands lowers the estimate to what arrives (queue.go).
//   - A queue that others fill leaves room for base layers only (download.go).
//
// Only a train raises the estimate (raise.go). Three controllers add what their kind of link needs, and give a budget, a pace
// and a probe: [AccessEstimator] for one client, [TrunkEstimator] between regions, and package sharedlink for an office's line.
package congestion

import (
	"cmp"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// keepShare and raiseShare of the capacity are the budget. A layer that fits within 80% of the
	// link starts even if the estimate is 8% low.
	keepShare  = 0.95
	raiseShare = 0.87
	// A wait of shallowQueue is more than timers and usual jitter add.
	shallowQueue = 15 * millisecond
	// A queue that is not known to hold deepQueue would overflow before it showed that the estimate
	// is a little high. Such a link is used only to shallowShare.
	deepQueue    = 60 * millisecond
	shallowShare = 0.96
	// minCapacity keeps audio and probes moving, whatever was measured.
	minCapacity = 40 * units.Kbps
	// Two rates differ for sure when one is under apart times the other.
	apart = 0.85
)

// estimator is what the controllers have in common. The zero value is unconstrained.
type estimator struct {
	meter
	estimate
	demand Demand
	// ample is the rate below which the slowness of a link with no estimate matters.
	ample units.Rate
	// vital says that a whole region waits for the link. It is probed more often, and paced at any rate that it has shown.
	vital bool
	// basesUntil ends the start-up, in which trains may overflow the link, so that it carries only base layers.
	basesUntil mono.Time
}

// estimate is all that has been concluded from the meter.
type estimate struct {
	capacity units.Rate // zero when unconstrained
	guessed  bool       // it rests on a burst alone, which jitter may have spread while a policer had tokens
	holds    micros     // the longest wait that the link is known to allow
	paidAt   mono.Time  // when the trains so far are within their share of the link
	proved   units.Rate // by a long train, on a link that has shown no limit

	delay    delay
	loss     loss
	queue    queue
	download download
	prober   prober
	search   search
	bucket   bucket
}

// sent records a packet, and reports whether it is one of a train.
func (e *estimator) sent(now mono.Time, seq uint16, bytes int) (packet *record, probe bool) {
	packet, probe = e.history.add(now, seq, bytes), e.prober.unsent > 0
	e.bucket.spent += bytes
	if probe {
		e.prober.sent(packet, e.history.next-1)
	}
	return packet, probe
}

// heed draws the conclusions that all links do from a report. cut says that it looks like a policer's first loss.
func (e *estimator) heed(now mono.Time, r report, cut bool) {
	e.onQueue(now, r.wait >= standingQueue)
	e.onLoss(now, r, cut)
	e.onDelay(now)
}

// setCapacity takes a measured rate, which ends any doubt. The packets in flight no longer count against the link.
func (e *estimator) setCapacity(now mono.Time, capacity units.Rate) {
	if h := &e.history; h.newest >= h.oldest {
		newest := h.at(h.newest)
		e.baseline.renew(now, newest.delay()-e.baseline.delay, sample{newest.delay(), newest.bytes})
	}
	e.capacity, e.search.cause, e.search.gap = max(capacity, minCapacity), noDoubt, 0
	e.guessed, e.spacing.fresh = false, 0
	e.loss.restart(&e.history)
	e.loss.share = e.loss.usual
	e.delay.restart()
}

// usable is the part of the capacity that may be used, or units.Unlimited.
func (e *estimator) usable() units.Rate {
	if e.capacity != 0 && e.holds < deepQueue {
		return e.capacity.Times(shallowShare)
	}
	return cmp.Or(e.capacity, units.Unlimited)
}

func (e *estimator) budget() Budget {
	budget := Unconstrained
	if e.capacity != 0 {
		left, forBases := min(keepShare, 1-e.queue.drain), min(keepShare, 1-e.baseDrain())
		budget = Budget{Keep: e.usable().Times(forBases), Raise: min(e.capacity.Times(raiseShare), e.usable().Times(forBases)), Reserve: 1 - left/forBases}
	}
	if e.download.until != 0 || e.updated < e.basesUntil {
		budget.Reserve = 1
	}
	return budget
}

// pace is the capacity, less what empties a queue; or units.Unlimited. It is lower while a train finds out whether the link is thin.
func (e *estimator) pace() units.Rate {
	pace := e.usable()
	if e.capacity != 0 {
		pace = min(pace, e.capacity.Times(1-min(e.queue.drain, maxPacingDrain)))
	}
	if e.InDoubt() {
		return min(pace, e.search.pace)
	}
	return pace
}

// Queue is the longest wait that the link is known to allow, for the Pacer.
func (e *estimator) Queue() time.Duration { return e.holds.duration() }

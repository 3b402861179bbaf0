// Package congestion decides what a trunk or an access link carries. An [Estimator] finds the link's
// capacity, [Allocate] fits layers into it, and a [Pacer] keeps the queue on this side of the link.
//
// A link is unconstrained until it shows a limit. The estimate is always a rate that the link has carried.
// One meter reads the feedback (meter.go), and three controllers move it:
//
//   - Delay raises a doubt when packets are slow (delay.go), and lowers it when a queue of our own stands (queue.go).
//     On an access link whose queue others fill, it leaves room for base layers only (crosstraffic.go, overflow.go, correlation.go, falsealarm.go).
//   - Loss (loss.go) raises a doubt when more is lost than usual.
//   - Probing sends trains of padding (probe.go, train.go), which settle doubts (search.go) and raise it (raise.go).
//
// What they may do depends on the link's one state (state.go). None of them runs behind a bottleneck that many viewers share. Package sharedlink decides there (sharing.go).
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

// Estimator finds a link's capacity from what was sent and what arrived. The zero value is ready,
// and unconstrained.
type Estimator struct {
	meter
	uneasyAt mono.Time // when a report last showed a queue or a run of losses
	demand   Demand
	sharing  sharing
	verdict

	capacity units.Rate // zero when unconstrained
	holds    micros     // the longest wait that the link is known to allow
	paidAt   mono.Time  // when the trains so far are within their share of the link
	// mostTaken is the most bytes that have crossed at once.
	mostTaken int
	// allowedAt is when they are within a viewer's allowance.
	allowedAt mono.Time

	delay        delay
	queue        queue
	crossTraffic crossTraffic
	overflow     overflow
	others       others
	correlation  correlation
	falseAlarm   falseAlarm
	loss         loss
	bursts       bursts
	prober       prober
	search       search
	bucket       bucket
	trunk        trunkCare
}

// Sent records a packet of any kind as it leaves, with its size on the wire. seq rises by one each time.
func (e *Estimator) Sent(now mono.Time, seq uint16, bytes int) {
	packet := e.history.add(now, seq, bytes)
	if bytes >= largePacket {
		e.trunk.largeAt = now
	}
	e.bucket.spent += bytes
	if s := &e.sharing; s.with != nil {
		s.sent(now, packet, e.history.next-1)
	}
	if e.prober.unsent > 0 {
		e.prober.sent(packet, e.history.next-1)
	} else {
		e.bursts.sent(packet, e.history.next-1)
	}
}

// Arrived records that a packet arrived at a time on the far clock, which has any origin and does not wrap.
// Within a report, call Arrived and Lost in order of seq. Repeats and unknown packets are ignored.
func (e *Estimator) Arrived(seq uint16, at time.Duration) {
	packet, before := e.arrive(seq, at)
	if packet == nil {
		return
	}
	if e.Shared() {
		e.sharing.tick.arrive(packet, before)
	}
	if packet.fate == arrived && e.updated != 0 && (!e.bursts.fast || e.capacity != 0) {
		e.timePacket(packet, before != nil)
	}
}

// Update draws conclusions, and reports whether the budget changed. Call it after each report.
func (e *Estimator) Update(now mono.Time) bool {
	if e.report.arrived == 0 || e.history.newest < e.history.oldest {
		return false
	}
	before := e.Budget()
	report, wait := e.takeReport(now)
	queued := wait >= standingQueue
	e.smoothLoss(now, report, queued && !e.Shared())
	if e.Shared() {
		e.noteSigns(report)
	} else if report.lost > 0 || e.sharing.strain > 0 {
		e.onStrain(now, report)
	}
	if e.state == shared {
		e.updated = now
		return false
	}
	e.queue.nearlyFull = !e.trunk.probedAtStartup && e.holds >= shallowQueue && e.holds < deepQueue && wait >= e.holds/3+e.jitter.mean/2
	e.updated = now
	if queued || e.loss.runs >= lossRuns/2 {
		e.uneasyAt = now
	}
	e.lapse(now)
	e.noteOthers(now, report.fastestIndex)
	e.expireSearch(now)
	e.readProbe(now)
	e.readBurst(now)
	if !e.trunk.probedAtStartup || e.HasCrossTraffic() { // only a queue that overflows begins to hold a whole region to base layers
		if e.crossTraffic.add(now, report.fastest.delay, e.delayNoise(), e.skew) {
			e.onClimb(now)
		}
		e.onOverflow(now, report.fastest.delay-e.baseline.delay-e.skew, report.lost > 0)
		e.onCorrelation(now, report)
		e.onFalseAlarm(now, report)
		e.keepBases(report.fastestIndex)
	}
	e.onQueue(now, queued)
	e.onLoss(now, report)
	e.onDelay(now)
	e.followStartupProbe(now)
	return e.Budget() != before
}

// setCapacity takes a measured rate, which ends any doubt. The packets in flight no longer count against the link.
func (e *Estimator) setCapacity(now mono.Time, capacity units.Rate) {
	if h := &e.history; h.newest >= h.oldest {
		newest := h.at(h.newest)
		e.baseline.renew(now, newest.delay()-e.baseline.delay, sample{newest.delay(), newest.bytes})
	}
	e.capacity, e.search.cause, e.search.gap = max(capacity, minCapacity), noDoubt, 0
	e.bursts.fast, e.bursts.guessed, e.spacing.fresh = false, false, 0
	e.loss.restart(&e.history)
	e.loss.share = e.loss.usual
	e.delay.restart()
}

// usable is the part of the capacity that may be used, or units.Unlimited.
func (e *Estimator) usable() units.Rate {
	if e.capacity != 0 && e.holds < deepQueue {
		return e.capacity.Times(shallowShare)
	}
	return cmp.Or(e.capacity, units.Unlimited)
}

// Budget is the argument for Allocate.
func (e *Estimator) Budget() Budget {
	if own := e.sharing.own; own != nil && e.state == shared {
		return own.budget
	}
	budget := Unconstrained
	if e.capacity != 0 {
		left, forBases := min(keepShare, 1-e.queue.drain), min(keepShare, 1-e.baseDrain())
		budget = Budget{Keep: e.usable().Times(forBases), Raise: min(e.capacity.Times(raiseShare), e.usable().Times(forBases)), Reserve: 1 - left/forBases}
	}
	if e.basesOnly() || e.hasRival() || e.updated < e.trunk.startupProbe.basesUntil {
		budget.Reserve = 1
	}
	return budget
}

// SetDemand passes on the result of Allocate.
func (e *Estimator) SetDemand(demand Demand) {
	e.demand = demand
	e.onBursts(e.updated)
	e.trunk.followLoad(e.updated, demand.Used)
}

// PacingRate is the rate for the Pacer: the estimated capacity, units.Unlimited, or a lower one while
// a train finds out whether the link is thin.
func (e *Estimator) PacingRate() units.Rate {
	pace := e.widePace()
	if e.capacity != 0 {
		pace = min(e.usable(), e.capacity.Times(1-min(e.queue.drain, maxPacingDrain)))
		if e.queue.nearlyFull {
			pace = e.usable().Times(1 - maxPacingDrain)
		}
		pace = e.ownShare(pace)
	}
	if e.search.cause != noDoubt {
		return min(pace, e.search.pace)
	}
	return pace
}

// Queue is the longest wait that the link is known to allow, for the Pacer.
func (e *Estimator) Queue() time.Duration {
	if e.widePace() < units.Unlimited {
		return wideQueue.duration()
	}
	return e.holds.duration()
}

// Calm reports whether the link has shown no limit, and lately neither loss nor a queue.
func (e *Estimator) Calm(now mono.Time) bool {
	return e.capacity == 0 && now.Sub(e.uneasyAt) > windowSpan.duration() && !e.HasCrossTraffic() && !e.Shared()
}

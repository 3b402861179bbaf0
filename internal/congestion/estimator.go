// Package congestion decides what a trunk or a last mile carries. An [Estimator] finds the link's
// capacity, [Allocate] fits layers into it, and a [Pacer] keeps the queue on this side of the link.
//
// A link is unconstrained until it shows a bottleneck. The estimate then falls to the measured rate in one step.
// Three parts move it:
//
//   - Delay (judge.go) lowers it when a queue stands or grows. Fainter signs (sounding.go, drag.go, bursts.go) raise a doubt.
//   - Loss (loss.go) only ever raises a doubt.
//   - Probing sends trains of padding. One kind settles every doubt (check.go, settle.go), and measures links that
//     drop without a queue (bucket.go). A plainer kind raises the estimate to what it proves (probe.go).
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
	// A queue that is not known to hold shallowQueue would overflow before it showed that the estimate
	// is a little high. Such a link is paced at shallowPace of it, and keeps shallowKeep.
	shallowPace = 0.95
	shallowKeep = 0.92
	// leastFall keeps the noise of measuring from wearing the estimate down.
	leastFall = 0.97
	// minCapacity keeps audio and probes moving, whatever was measured.
	minCapacity = 40 * units.Kbps

	// A standing queue is emptied within about drainTime, by leaving a share of the link free.
	drainTime  = 1200 * millisecond
	minDrain   = 1 - keepShare
	maxDrain   = 0.8
	emptyQueue = 15 * millisecond
	// maxPacingDrain is the most by which the pacer slows down for it.
	maxPacingDrain = 0.1

	// lossMemory is the time constant of the smoothed loss; on a thin link it is lossPackets packets.
	lossMemory  = 2 * time.Second
	lossPackets = 200
	// longestBurst is the most that one run of lost packets counts. A longer one is an outage.
	longestBurst = 32
)

// Estimator finds a link's capacity from what was sent and what arrived. The zero value is ready,
// and unconstrained.
type Estimator struct {
	history  history
	report   report
	baseline baseline
	updated  mono.Time
	// watchUntil saves judging a link that has shown neither loss nor delay lately.
	watchUntil mono.Time
	lostLately float64 // packets, in about a window

	capacity  units.Rate // zero when unconstrained
	drain     float64    // share of the capacity that is left free to empty a long queue
	changedAt int64      // the first packet sent under this capacity
	raisedAt  int64      // the first packet sent since a probe raised it
	lossAt    int64      // the newest packet reported lost
	lossRun   int
	holds     micros // the longest wait that the link is known to allow

	rivalUntil mono.Time // zero unless the link may be shared

	loss     float64
	calmLoss float64 // as it was before the latest sign of congestion

	losses   losses
	bucket   bucket
	crowd    crowd
	demand   Demand
	survey   survey
	sounding sounding
	drag     drag
	bursts   bursts
	prober   prober
	check    check
}

// report sums up the feedback since the last Update.
type report struct {
	arrived, lost int
	fastest       sample
}

// Sent records a packet of any kind as it leaves, with its size on the wire. seq rises by one each time.
func (e *Estimator) Sent(now mono.Time, seq uint16, bytes int) {
	packet := e.history.add(now, seq, bytes)
	if bytes >= largePacket {
		e.sounding.largeAt, e.sounding.latest = now, e.history.next-1
	}
	if e.bucket.known() {
		e.bucket.spend(packet)
	}
	if e.prober.unsent > 0 {
		e.prober.sent(packet, e.history.next-1)
	}
}

// Arrived records that a packet arrived at a time on the far clock, which has any origin and does not wrap.
// Within a report, call Arrived and Lost in order of seq. Repeats and unknown packets are ignored.
func (e *Estimator) Arrived(seq uint16, at time.Duration) {
	index, ok := e.history.find(seq)
	if !ok {
		return
	}
	packet := e.history.at(index)
	if packet.fate == arrived || packet.fate == overtaken {
		return
	}
	if packet.fate == lost && !packet.probe {
		e.report.lost--
	}
	e.history.arrive(index, microsOf(at))
	if e.survey.wary {
		if e.sound(packet); e.updated != 0 && packet.fate == arrived {
			e.drag.add(packet, e.baseline.sample, cmp.Or(e.capacity, units.Unlimited))
		}
	} else if e.updated != 0 {
		e.bursts.add(packet, e.baseline.sample)
	}
	if e.report.arrived == 0 || packet.delay()-e.report.fastest.delay < 0 {
		e.report.fastest = sample{packet.delay(), packet.bytes}
	}
	e.report.arrived++
}

// Lost records that a report named a packet as missing.
func (e *Estimator) Lost(seq uint16) {
	index, ok := e.history.find(seq)
	if !ok {
		return
	}
	packet := e.history.at(index)
	if packet.fate != unreported {
		return
	}
	if packet.fate = lost; packet.probe {
		return
	}
	e.bursts.lose(packet)
	if index != e.lossAt+1 {
		e.lossRun = 0
	}
	e.lossAt = index
	if e.lossRun++; e.lossRun <= longestBurst {
		e.report.lost++
	}
}

// Update draws conclusions, and reports whether the budget changed. Call it after each report.
func (e *Estimator) Update(now mono.Time) bool {
	if e.report.arrived == 0 || e.history.newest < e.history.oldest {
		return false
	}
	before, report := e.Budget(), e.report
	e.report = report.next()
	e.baseline.add(now, report.fastest)
	e.bursts.revise(microsOf(time.Duration(now)), e.baseline.sample)
	queued := report.fastest.delay-e.baseline.delay >= standingQueue
	fade := max(0, 1-float64(now.Sub(e.updated))/float64(2*windowSpan.duration()))
	e.lostLately = fade*e.lostLately + float64(max(0, report.lost))
	if queued || e.lostLately >= fewLosses-1 && float64(report.lost) > someLoss*float64(report.arrived) {
		e.watchUntil = now.Add(windowSpan.duration())
	}
	e.smoothLoss(now, report, queued)
	e.updated = now
	e.readProbe(now)
	e.expireCheck(now)
	if now < e.watchUntil || e.capacity != 0 || e.survey.wary {
		e.judge(now)
	}
	e.heedLosses(now, report.lost > 0)
	if e.survey.wary {
		e.searchOnce(now)
		e.suspect(now)
		e.heedDrag(now)
	}
	if e.capacity == 0 && e.check.cause != manyLosses && e.bursts.cutRate > 0 && e.bursts.cutRate < releaseRate/2 {
		e.lower(now, e.bursts.cutRate)
	}
	e.bursts.cutRate = 0
	e.heedBursts()
	if e.drain > 0 && e.queueAhead(now) < emptyQueue {
		e.drain = 0
	}
	return e.Budget() != before
}

// next starts a report. Losses that were taken back beyond this report's own are carried over.
func (r report) next() report { return report{lost: min(0, r.lost)} }

func (e *Estimator) smoothLoss(now mono.Time, report report, queued bool) {
	lost := float64(max(0, report.lost))
	packets := lost + float64(report.arrived)
	weight := min(float64(now.Sub(e.updated))/float64(lossMemory), packets/lossPackets, 0.25)
	if !queued {
		e.loss += weight * (lost/packets - e.loss)
	}
	if !queued && lost/packets < heavyLoss && e.check.cause != manyLosses && e.losses.runs < lossRuns/2 {
		e.calmLoss += weight * (lost/packets - e.calmLoss)
	}
}

// Budget is the argument for Allocate.
func (e *Estimator) Budget() Budget {
	budget := Unconstrained
	if e.capacity != 0 {
		keep := keepShare
		if e.holds < shallowQueue {
			keep = shallowKeep
		}
		budget = Budget{Keep: e.capacity.Times(min(keep, 1-e.drain)), Raise: e.capacity.Times(min(raiseShare, 1-e.drain))}
	}
	if floor := e.crowdedRate(); floor > budget.Keep {
		budget = Budget{Keep: floor, Raise: floor.Times(raiseShare), Reserve: 1 - float64(budget.Keep)/float64(floor)}
	}
	if e.shared() {
		budget.Reserve = 1
	}
	return budget
}

// SetDemand passes on the result of Allocate.
func (e *Estimator) SetDemand(demand Demand) {
	e.demand, e.survey.inUse = demand, e.survey.wary
	if e.survey.wary {
		e.survey.followLoad(e.updated, demand.Used)
	}
	e.heedBursts()
}

// Queue is the longest wait that the link is known to allow, for the Pacer.
func (e *Estimator) Queue() time.Duration {
	if e.pacesWide() {
		return wideQueue.duration()
	}
	return max(e.holds, e.bursts.longest).duration()
}

// PacingRate is the rate for the Pacer: the estimated capacity, units.Unlimited, or a lower one while
// a train finds out whether the link is thin.
func (e *Estimator) PacingRate() units.Rate {
	if e.check.caution != 0 {
		return min(e.check.caution, e.settledRate(), e.widePace())
	}
	return min(e.settledRate(), e.widePace())
}

// settledRate is PacingRate without its caution.
func (e *Estimator) settledRate() units.Rate {
	if e.survey.holding {
		return holdRate
	}
	if e.capacity == 0 {
		return units.Unlimited
	}
	share := 1 - min(e.drain, maxPacingDrain)
	if e.holds < shallowQueue {
		share = min(share, shallowPace)
	}
	pace := e.capacity.Times(share)
	if e.demand.Used > e.capacity.Times(min(keepShare, 1-e.drain)) { // only base layers are granted so much
		pace = max(pace, min(e.crowdedRate(), 2*e.demand.Used))
	}
	return e.ownShare(pace)
}

// Loss is the smoothed share of packets lost for other reasons than congestion.
func (e *Estimator) Loss() float64 { return e.loss }

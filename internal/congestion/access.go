package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// Keyframes seldom overflow a link of headroom times its load.
	headroom = 2
	// Trains that a policer still cuts off after quickStartup have met others', which newcomers behind one policer do.
	quickStartup, longestStartup = 550 * time.Millisecond, 2 * time.Second
	// rationedWithin is how long a region takes to ration a line, once it has two viewers.
	rationedWithin = 700 * time.Millisecond
	// Whatever a viewer reports, its trains take half of its view's rate or leastTrainRate, saved up for trainSavings.
	leastTrainRate = 1000 * units.Kbps
	trainSavings   = 10 * time.Second
)

// AccessEstimator finds the capacity of one client's link. Its bursts cost nothing, so it reads those first.
// The zero value is ready, and unconstrained.
type AccessEstimator struct {
	estimator
	bursts     bursts
	drain      drain
	sharing    sharing
	uneasyAt   mono.Time // when a report last showed a queue or a run of losses
	allowedAt  mono.Time // when the trains so far are within their allowance
	quietUntil mono.Time // see AssumePolicer
	// nearlyFull says that a shallow queue is filling. It would overflow before it had stood for a window.
	nearlyFull bool
}

// Sent records a packet of any kind as it leaves, with its size on the wire. seq rises by one each time.
func (e *AccessEstimator) Sent(now mono.Time, seq uint16, bytes int) {
	packet, probe := e.sent(now, seq, bytes)
	if e.Shared() {
		e.sharing.sent(now, packet, e.history.next-1)
	}
	if !probe {
		e.bursts.sent(packet, e.history.next-1)
	}
}

// Arrived records that a packet arrived at a time on the far clock, which has any origin and does not wrap.
// Within a report, call Arrived and Lost in order of seq. Repeats and unknown packets are ignored.
func (e *AccessEstimator) Arrived(seq uint16, at time.Duration) {
	packet, before := e.arrive(seq, at)
	if before != nil {
		e.noteWait(before, packet)
	}
	if packet != nil && e.Shared() {
		e.sharing.tick.arrive(packet, before)
	}
	if !e.Fast() {
		e.timePacket(packet, before != nil)
	}
}

// Update draws conclusions, and reports whether the budget changed. Call it after each report.
func (e *AccessEstimator) Update(now mono.Time) bool {
	before := e.Budget()
	r, ok := e.takeReport(now)
	if !ok {
		return false
	}
	if r.wait < standingQueue || e.Shared() {
		e.smoothLoss(r)
	}
	e.noteNeighbours(now, r)
	if e.sharing.rationed {
		return false
	}
	e.nearlyFull = e.holds >= shallowQueue && e.holds < deepQueue && r.wait >= e.holds/3+e.jitter.mean/2
	if r.wait >= standingQueue || e.loss.runs >= lossRuns/2 {
		e.uneasyAt = now
	}
	if e.download.lapse(now, e.capacity == 0 || e.guessed) && e.demand.Used != 0 {
		// Base layers have shown nothing of its room, and the signs may have been a policer's under jitter.
		e.setCapacity(now, min(e.usable(), e.demand.Used.Times(1/(apart*raiseShare))))
		e.bucket, e.prober = bucket{known: true, presumed: true, depth: e.capacity.Bytes(trainTime), fullAt: now.Add(-downloadMemory)}, prober{dueAt: now}
	}
	draining, cut := e.readDrain(now)
	t := e.readProbe(now)
	if t.outcome == spread && e.capacity == 0 {
		e.bursts.prove(&t)
	}
	if age := now.Sub(e.heardAt); t.cut && t.waited < shallowQueue && age > quickStartup && age < longestStartup {
		e.basesUntil = now.Add(startupLinger)
	}
	e.readBurst(now)
	if now.Sub(e.heardAt) < newFor && !e.download.sure {
		e.watchNewLine(now, draining)
	}
	e.watchDownload(now, r)
	e.heed(now, r, cut || r.lost > 0 && !draining && e.history.cutsBurst(e.loss.next))
	return e.Budget() != before
}

// watchNewLine takes a burst that was cut short for a sign of a download, unless a policer explains it.
func (e *AccessEstimator) watchNewLine(now mono.Time, draining bool) {
	if d := &e.download; e.Policer() != 0 {
		d.until = 0
	} else if d.until == 0 && !e.Fast() && !draining && e.cutShort() {
		d.suspect(now)
	}
}

// Budget is the argument for Allocate.
func (e *AccessEstimator) Budget() Budget {
	if own := e.sharing.own; own != nil && e.sharing.rationed && e.updated >= e.basesUntil {
		return own.budget
	}
	return e.budget()
}

// SetDemand passes on the result of Allocate.
func (e *AccessEstimator) SetDemand(demand Demand) {
	e.demand, e.ample = demand, min(headroom*demand.Used, lowBandwidthRate)
	e.onBursts(e.updated)
}

// PacingRate is the rate for the Pacer, or units.Unlimited.
func (e *AccessEstimator) PacingRate() units.Rate {
	if e.nearlyFull && e.capacity != 0 {
		return min(e.pace(), e.usable().Times(1-maxPacingDrain))
	}
	return e.pace()
}

// NextProbe is when to call Probe next, or mono.Never. Trains have an allowance, since the client's reports say when one is due and how large.
func (e *AccessEstimator) NextProbe() mono.Time {
	if e.prober.sending() {
		return e.nextTrain(true)
	}
	return max(e.nextTrain(e.demand.Full != 0), e.allowedAt.Add(-trainSavings), e.quietUntil)
}

// Probe returns how many packets of padding to send now, and the size of each. They must be the next
// packets given to Sent, back to back, and be spent on the Pacer. The same bytes in smaller packets will do.
func (e *AccessEstimator) Probe(now mono.Time) (packets, bytes int) {
	if now < e.NextProbe() {
		return 0, 0
	}
	mostHead, starts := maxTrainBytes, !e.prober.sending()
	if e.Shared() || e.bucket.presumed {
		mostHead = mostSharedHead
	}
	packets, bytes = e.probe(now, mostHead)
	if starts && packets > 0 {
		e.spendAllowance(now, e.prober.size)
	}
	return packets, bytes
}

func (e *AccessEstimator) spendAllowance(now mono.Time, bytes int) {
	e.allowedAt = max(now, e.allowedAt).Add(max(e.demand.Full/2, leastTrainRate).Time(bytes))
}

// Calm reports whether the link has shown no limit, and lately neither loss nor a queue.
func (e *AccessEstimator) Calm(now mono.Time) bool {
	return e.capacity == 0 && now.Sub(e.uneasyAt) > windowSpan.duration() && !e.download.sure && !e.Shared()
}

// Policer is the rate of a policer that has room for all that its viewer wants, and so perhaps for others; or zero.
func (e *AccessEstimator) Policer() units.Rate {
	if !e.bucket.tokens || e.capacity < e.demand.Full || e.Shared() {
		return 0
	}
	return e.capacity
}

// AssumePolicer takes the place of start-up probing behind a policer that a neighbour has measured. It takes half,
// and sends no train or higher layer until the two have had time to be rationed together.
func (e *AccessEstimator) AssumePolicer(now mono.Time, rate units.Rate) {
	e.quietUntil = now.Add(rationedWithin)
	e.basesUntil = max(e.basesUntil, e.quietUntil)
	e.capacity, e.search, e.prober = max(rate/2, minCapacity), search{}, prober{dueAt: now.Add(maxProbeGap)}
	e.bucket = bucket{known: true, depth: rate.Bytes(trainTime), fullAt: now.Add(-maxBucketGap)}
}

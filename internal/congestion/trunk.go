package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// holdRate paces a new link for the round trip that a train takes, so that the replays which open it do not flood a thin one.
	holdRate = 1000 * units.Kbps
	// wideRate is a load that would fill a link's queue for seconds while a survey holds it back.
	wideRate = 8 * holdRate
	// After a fault, replays come all at once, to an idle link too. So every link is paced at the rate that it has
	// proved, or at wideRoom times its load if that is more. A late driver may catch up by half of wideQueue.
	wideRoom  = 1.25
	wideQueue = 40 * time.Millisecond
	// The load that counts for that grows by loadGrowth a second at most, since a fault inflates it for a moment.
	loadGrowth = 0.25
	// soundEvery is how often a link that carries no largePacket is sent one of padding, whose time shows its rate.
	largePacket = 600
	soundEvery  = 300 * time.Millisecond
	// rivalLinger is how long another sender takes to stop, once it has no reason to go on.
	rivalLinger = 500 * time.Millisecond
	// On a trunk that usually loses under cleanLoss, cleanLosses that are heavyLoss of one report may be a policer's first.
	cleanLoss, cleanLosses = 0.005, 2
)

// TrunkEstimator finds the capacity of a link between two regions. It probes at start-up by itself (startup.go),
// hands what it knows to the next link (inherited.go), and may have a rival. Its methods are as an AccessEstimator's.
type TrunkEstimator struct {
	estimator
	startup    startup
	inUse      bool       // since ProbeAtStartup it has been given a demand, so no longer stands by for another link
	load       units.Rate // as of loadAt
	loadAt     mono.Time
	largeAt    mono.Time // when a large packet was last sent
	rivalUntil mono.Time // zero unless the link may be shared
}

// Sent records a packet.
func (e *TrunkEstimator) Sent(now mono.Time, seq uint16, bytes int) {
	e.sent(now, seq, bytes)
	if bytes >= largePacket {
		e.largeAt = now
	}
}

// Arrived records its arrival.
func (e *TrunkEstimator) Arrived(seq uint16, at time.Duration) {
	packet, before := e.arrive(seq, at)
	e.timePacket(packet, before != nil)
}

// Update follows each report, and says whether the budget changed.
func (e *TrunkEstimator) Update(now mono.Time) bool {
	before := e.Budget()
	r, ok := e.takeReport(now)
	if !ok {
		return false
	}
	if r.wait < standingQueue {
		e.smoothLoss(r)
	}
	if e.download.lapse(now, false) {
		e.download = download{}
	}
	cause := e.search.cause
	t := e.readProbe(now)
	e.followStartup(now, cause, &t)
	if e.download.sure { // only a queue that overflows begins to hold a whole region to base layers
		e.watchDownload(now, r)
	}
	clean := max(e.loss.usual, e.loss.random.share) < cleanLoss && r.wait < shallowQueue
	e.heed(now, r, clean && r.lost >= cleanLosses && float64(r.lost) >= heavyLoss*float64(r.lost+r.arrived))
	return e.Budget() != before
}

// Budget is the argument for Allocate.
func (e *TrunkEstimator) Budget() Budget {
	budget := e.budget()
	if e.hasRival() {
		budget.Reserve = 1
	}
	return budget
}

// SetDemand passes on its result.
func (e *TrunkEstimator) SetDemand(demand Demand) {
	e.demand, e.inUse = demand, e.vital
	if e.inUse {
		most := max(e.load, wideRate, e.proved.Times(1/wideRoom)).Times(1 + loadGrowth*min(max(0, e.updated.Sub(e.loadAt)), time.Second).Seconds())
		e.load, e.loadAt = min(demand.Used, most), e.updated
	}
}

// PacingRate is the rate for the Pacer, or units.Unlimited. Trains for a light load prove little, so any load counts as wideRate at least.
func (e *TrunkEstimator) PacingRate() units.Rate {
	switch whole := e.usable(); {
	case e.capacity == 0 && e.proved != 0:
		return min(e.pace(), max(e.proved, max(e.load, wideRate).Times(wideRoom)))
	case e.hasRival(): // over half, if the base layers need that
		return min(e.pace(), max(whole/2, e.demand.Used.Times(wideRoom)))
	}
	return e.pace()
}

// Queue is the longest wait that the link is known to allow, for the Pacer.
func (e *TrunkEstimator) Queue() time.Duration {
	if e.capacity == 0 && e.proved != 0 {
		return wideQueue
	}
	return e.estimator.Queue()
}

// NextProbe is when to call Probe next, or mono.Never.
func (e *TrunkEstimator) NextProbe() mono.Time {
	next := e.nextTrain(e.inUse)
	if !e.vital || e.InDoubt() {
		return next
	}
	// Soundings take no more of a low-bandwidth link than trains do.
	return min(next, e.largeAt.Add(max(soundEvery, e.usable().Times(probeShare).Time(maxProbeBytes))))
}

// Probe returns how many packets of padding to send now, and the size of each.
func (e *TrunkEstimator) Probe(now mono.Time) (packets, bytes int) {
	switch {
	case now < e.NextProbe():
		return 0, 0
	case now < e.nextTrain(e.inUse):
		e.largeAt = now
		return 1, maxProbeBytes
	}
	return e.probe(now, maxTrainBytes)
}

// Bucket is the capacity of a link that drops what it has no room for and shows no queue, or else zero.
func (e *TrunkEstimator) Bucket() units.Rate {
	if !e.bucket.known {
		return 0
	}
	return e.capacity
}

// Checking reports whether the link is being measured, so that SuspectBucket has to wait.
func (e *TrunkEstimator) Checking() bool { return e.updated == 0 || e.InDoubt() }

// SuspectBucket looks for a policer of about a rate, on a link that has shown no limit. A load within the
// policer's rate shows nothing until a keyframe overflows it.
func (e *TrunkEstimator) SuspectBucket(now mono.Time, rate units.Rate) {
	if e.capacity == 0 && !e.Checking() && e.history.newest >= e.history.oldest {
		rate = min(max(rate, minCapacity), 1000*units.Mbps)
		pace := max(rate, e.history.window().delivered.rate()).Times(shallowShare)
		e.doubt(now, search{cause: maybePoliced, guess: rate, pace: pace, head: usualBucket})
	}
}

// SetRival says whether another sender may be using the link. A train proves the whole capacity to each
// of them, so on a link that is thin, or not measured yet, each sends only base layers and at half the pace.
func (e *TrunkEstimator) SetRival(now mono.Time, rival bool) {
	if rival {
		e.rivalUntil = now.Add(rivalLinger)
	} else if now >= e.rivalUntil {
		e.rivalUntil = 0
	}
}

func (e *TrunkEstimator) hasRival() bool {
	return e.rivalUntil != 0 && (e.capacity != 0 || e.search.cause == unmeasured)
}

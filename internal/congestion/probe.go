package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// trainTime is how long a train takes at the estimated capacity. It is several times a usual
	// jitter, and fits a usual queue.
	trainTime     = 30 * time.Millisecond
	longTrainTime = 120 * time.Millisecond
	// A train aims at trainPackets packets, within these bounds.
	trainPackets    = 12
	minTrainPackets = 4
	maxTrainPackets = 128
	minProbeBytes   = 250
	maxProbeBytes   = 1200
	// Jitter alone can give fewer than leastProof packets any rate. They count only if a full queue left no more.
	leastProof = 3
	// sizeSlack is by how many bytes the caller may fall short.
	sizeSlack = minProbeBytes / 2

	// probeShare of the link is spent on trains while a layer is lowered, and idleProbeShare of the
	// traffic while none is.
	probeShare     = 0.03
	idleProbeShare = 0.01
	// The time between trains stays within these, whatever it costs.
	maxProbeGap     = 1500 * time.Millisecond
	maxIdleProbeGap = 10 * time.Second
	// firstProbeGap lets the queue empty after the estimate has fallen.
	firstProbeGap = 500 * time.Millisecond
	// A train that proves this much more than the estimate is followed by another at once.
	goodNews = 1.2
	// One that a bottleneck spaces out at less than this share of it is checked by another.
	badNews = 0.85

	// A queue that cuts a train off within shallowQueue holds too little of it to measure. Trains are
	// then twice as long, and spread out at spreadFactor times the estimate, until one passes freely.
	shallowQueue = 15 * millisecond

	// A link is unconstrained again when it has proved releaseFactor times all that is wanted of it,
	// and at least releaseRate.
	releaseFactor = 8
	releaseRate   = 30 * units.Mbps
)

// prober sends trains of padding, one at a time, on a link that is constrained.
type prober struct {
	startAt     mono.Time     // of the latest train
	soonAt      mono.Time     // when the next one starts ahead of its turn, or zero
	surveys     bool          // the latest one is part of a survey
	waited      bool          // the next one has been put off
	spoilt      bool          // the latest one showed nothing
	jittered    bool          // the latest one arrived late and in bunches
	outdated    bool          // the link has since seemed much faster than the estimate
	gap         time.Duration // between the latest one's packets
	bytes       int           // in each of them
	packets     int
	room        int       // that the bucket was thought to have
	head        int       // of them, those that leave at once to fill a bucket
	handed      int       // of them, given to the caller
	unsent      int       // bytes of those, not yet seen by Sent
	first, last int64     // their numbers; last is zero when no result is awaited
	partAt      mono.Time // when the latest of them were
	handedAt    micros
}

func (p *prober) size() int { return p.packets * p.bytes }

func (p *prober) restart(now mono.Time) { *p = prober{soonAt: now.Add(firstProbeGap)} }

func (p *prober) sent(packet *record, index int64) {
	if packet.sent-p.handedAt > millisecond { // the caller has cut the train short
		p.unsent = 0
		return
	}
	if p.last == 0 {
		p.first = index
	}
	packet.probe, p.last = true, index
	p.unsent -= int(packet.bytes)
}

// NextProbe is when to call Probe next, or mono.Never.
func (e *Estimator) NextProbe() mono.Time { return min(e.nextTrain(), e.nextSounding()) }

func (e *Estimator) nextTrain() mono.Time {
	p := &e.prober
	switch {
	case e.surveyDue():
		return e.updated
	case e.check.cause == noDoubt && (e.capacity == 0 || e.demand.Full == 0 && !e.survey.inUse):
		return mono.Never
	case p.handed < p.packets:
		return max(p.startAt.Add(time.Duration(p.handed-p.head+1)*p.gap), p.partAt.Add(p.gap))
	case p.soonAt != 0:
		return p.soonAt
	case e.check.cause != noDoubt:
		return e.check.at.Add(checkLimit + 1)
	case p.spoilt: // not at once: where many are lost, that would cost too much
		return p.startAt.Add(e.trainGap() / 2)
	default:
		return p.startAt.Add(e.trainGap())
	}
}

// trainGap is the usual time from one train to the next.
func (e *Estimator) trainGap() time.Duration {
	p := &e.prober
	switch cost := p.size(); {
	case e.bucket.policer && e.demand.ShedBase:
		return shedPolicerGap
	case e.bucket.small && e.demand.ShedBase:
		return min(e.capacity.Times(probeShare).Time(cost), shedBucketGap)
	case e.bucket.known() && e.demand.Next != 0:
		return min(e.capacity.Times(probeShare).Time(cost), bucketGap+e.capacity.Times(headShare).Time(p.head*p.bytes), maxBucketGap)
	case e.bucket.known():
		return maxBucketGap
	case e.demand.Next == 0 && !p.outdated:
		return min(max(e.demand.Used.Times(idleProbeShare), 1).Time(cost), maxIdleProbeGap)
	case p.head > 0 && !e.demand.ShedBase: // a check
		return min(e.capacity.Times(probeShare).Time(cost), 2*maxProbeGap)
	case e.demand.Used == 0: // nothing else is sent, so nothing else would show that a train was lost
		return maxProbeGap / 2
	default:
		return min(max(e.capacity.Times(probeShare).Time(cost), firstProbeGap), maxProbeGap)
	}
}

// Probe returns how many packets of padding to send now, and the size of each. They must be the next
// packets given to Sent, back to back, and be spent on the Pacer. The same bytes in smaller packets will do.
func (e *Estimator) Probe(now mono.Time) (packets, bytes int) {
	if now < e.NextProbe() {
		return 0, 0
	}
	if now < e.nextTrain() {
		e.sounding.largeAt = now
		return 1, maxProbeBytes
	}
	p := &e.prober
	switch {
	case e.surveyDue():
		e.startSurveyTrain(now)
	case p.handed < p.packets:
	case e.bucket.known():
		*p = e.bucket.plan(now)
	default:
		// A train that starts behind other packets overflows sooner, so it waits once for them.
		if wait := min(e.queueAhead(now).duration(), trainTime); wait > time.Millisecond && !p.waited {
			p.soonAt, p.waited = now.Add(wait), true
			return 0, 0
		}
		p.start(now, min(max(e.capacity, e.crowdedRate()), 2*e.capacity).Bytes(e.trainTime()), e.baseline.sample)
	}
	due := p.packets
	if p.gap > 0 {
		due = min(due, p.head+int(now.Sub(p.startAt)/p.gap), max(p.handed, p.head)+(p.packets-p.head)/tailParts)
	}
	packets, p.handed, p.handedAt = due-p.handed, due, microsOf(time.Duration(now))
	p.unsent, p.partAt = packets*p.bytes-sizeSlack, now
	return packets, p.bytes
}

// trainTime is how long the next train takes at the estimate. Jitter hides much of a link from a short
// one, so it is longer while that may cost a base layer, if the queue has room.
func (e *Estimator) trainTime() time.Duration {
	if e.demand.ShedBase && e.prober.jittered && e.holds >= deepQueue {
		return longTrainTime
	}
	return trainTime
}

func (p *prober) start(now mono.Time, bytes int, empty sample) {
	total := bytes + int(empty.bytes)
	*p = prober{startAt: now, bytes: min(max(total/trainPackets, minProbeBytes), maxProbeBytes)}
	p.packets = min(max(total/p.bytes, minTrainPackets), maxTrainPackets)
}

package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A link that is constrained is sent a train now and then. Only what one proves raises the estimate.
const (
	// probeShare of the link is spent on trains while a layer is lowered, and idleProbeShare of the
	// traffic while none is.
	probeShare     = 0.03
	idleProbeShare = 0.01
	// The time between trains stays within these, whatever it costs.
	leastProbeGap   = 500 * time.Millisecond
	maxProbeGap     = 1500 * time.Millisecond
	maxIdleProbeGap = 10 * time.Second
	maxBucketGap    = 20 * time.Second

	// A link is unconstrained again when it has proved releaseFactor times all that is wanted of it,
	// and at least releaseRate.
	releaseFactor = 8
	releaseRate   = 30 * units.Mbps
)

// trainGap is the usual time from one train to the next.
func (e *estimator) trainGap() time.Duration {
	b, p := &e.bucket, &e.prober
	policer, gap, longest := b.policer(), e.paidAt.Sub(p.startAt), maxProbeGap
	switch {
	case e.delay.outran && !policer && !e.download.sure:
		return leastProbeGap
	case e.demand.ShedBase && e.download.sure && e.spacing.lineRate().Times(apart*apart*apart) > e.capacity: // its pairs will bring base layers back
		return leastProbeGap
	case e.demand.ShedBase:
		gap = e.capacity.Times(probeShare).Time(p.size)
		if e.demand.Used == 0 || policer { // nothing else shows that a train was lost, or there are few tokens to use up
			longest = 2 * leastProbeGap
		} else if p.gap != 0 {
			longest = 4 * leastProbeGap
		}
	case e.demand.Next == 0 || e.download.sure:
		gap, longest = max(e.demand.Used.Times(idleProbeShare), 1).Time(p.size), maxIdleProbeGap
		if b.known {
			return maxBucketGap
		}
	case b.known:
		longest = min(2*maxProbeGap+5*e.capacity.Time(p.size), maxBucketGap)
	case !e.vital: // one viewer waits for it, and not a region
		gap, longest = 2*gap, 2*longest
	case p.gap != 0:
		longest *= 2
	}
	return min(max(gap, leastProbeGap), longest)
}

// shapeTrain gives the bytes of the next train's head, and the speed of its tail or zero.
func (e *estimator) shapeTrain(now mono.Time) (head int, speed units.Rate) {
	length := trainTime
	switch {
	case e.download.sure: // only the rate of the line matters, and a tail would show our share of it
		return max(e.demand.Used, minCapacity).Bytes(4 * trainTime), 0
	case e.InDoubt():
		return e.search.shape()
	case e.bucket.known:
		return e.bucket.shape(now, e.capacity)
	case e.demand.ShedBase: // jitter hides much of a link from a short train
		length = max(length, min(10*e.jitter.mean, e.holds/2).duration())
	}
	return e.capacity.Bytes(length) + int(e.baseline.bytes), 0
}

// raise takes a train that no doubt has called for.
func (e *estimator) raise(now mono.Time, t *train) {
	p, b, before := &e.prober, &e.bucket, e.capacity
	if b.small && t.outcome == thinned && !t.cut && t.least > 2*before { // no shallow queue takes such a head
		t.outcome = passed
	}
	switch t.outcome {
	case unheard:
		p.dueAt = p.startAt.Add(min(e.trainGap(), maxProbeGap) / 2)
	case spread, overflowed:
		if rate := max(t.most, minCapacity); rate < before.Times(apart) && !e.download.sure {
			e.doubt(now, search{cause: slowPackets, guess: rate, pace: rate})
			return
		}
		if t.outcome == spread && !e.download.sure { // jitter that has just begun may have squeezed it together
			t.least = min(t.least, t.proved.Times(1/apart))
		}
		e.capacity = max(before, t.least)
		e.trim(t, before)
		e.learnQueue(now, t)
	case thinned, starved:
		b.passed = 0
		if e.holds.duration() > trainTime { // that has room for it, so a run of random loss is likelier
			e.holds /= 2
		} else if !b.known && !e.download.sure { // the next one needs a tail
			*b, p.dueAt = bucket{known: true, small: true, depth: t.took}, now.Add(leastProbeGap)
		}
	case passed:
		if b.known && b.passed+1 < clearTails {
			b.passed, b.depth, p.dueAt = b.passed+1, max(b.depth, p.size), now
			if b.small && e.demand.ShedBase { // under jitter a policer can pass for a shallow queue, so only a base layer goes ahead
				e.capacity = max(before, min(t.least, e.demand.Next.Times(1/apart)))
			}
			return
		}
		*b, e.capacity = (bucket{}), max(before, t.least)
		if t.least >= max(releaseFactor*e.demand.Full, releaseRate) {
			e.capacity, e.queue.drain, e.proved = 0, 0, t.least
		}
	}
	if e.capacity > before.Times(1/apart) {
		p.dueAt = now
	}
}

// trim corrects an access link's estimate that is a little high, which a policer or a shallow queue does not forgive.
func (e *estimator) trim(t *train, before units.Rate) {
	switch pairs := e.spacing.usual.rate(); {
	case e.vital:
	case t.outcome == overflowed && !e.download.sure: // one reading may be a tenth too high, however far it is from the last
		e.capacity = min(max((before+e.capacity)/2, e.capacity.Times(0.9)), max(t.most, minCapacity))
	case t.outcome == spread && e.holds < deepQueue && e.spacing.pairs >= surePairs && pairs > before.Times(apart*apart):
		e.capacity = min(e.capacity, max(t.least, pairs)) // jitter hides from one train what many pairs show
	}
}
